//! Keeps a router that fails from losing the batches of other hosts. With each new epoch, their senders repeat the latest
//! ones directly, and their recipients take those of the rounds that they have not finished.

use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_clock::Batch;
use slotsim_types::Blob;
use std::collections::BTreeMap;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct SentBatch {
    epoch_number: u64,
    round: u64,
    batch: Batch,
}

#[derive(Default)]
pub struct RoutedBatches {
    sent_batches: Vec<SentBatch>,
    /// The number of results that this host has taken, by epoch.
    result_counts: BTreeMap<u64, u64>,
}

impl RoutedBatches {
    pub fn record_report(&mut self, epoch_number: u64, round: u64, batches: &[Batch]) {
        self.sent_batches.extend(batches.iter().map(|batch| SentBatch { epoch_number, round, batch: batch.clone() }));
    }

    /// A round has a result only after every host has taken that of the previous one, with its batches.
    pub fn record_result(&mut self, epoch_number: u64) {
        let result_count = self.result_counts.entry(epoch_number).or_default();
        self.sent_batches.retain(|sent| sent.round >= *result_count);
        *result_count += 1;
    }

    /// Returns the batches that may not have arrived, by the index of their recipient.
    pub fn take_unconfirmed_batches(&mut self) -> BTreeMap<usize, Vec<SentBatch>> {
        let mut batches = BTreeMap::<_, Vec<_>>::new();
        self.sent_batches.drain(..).for_each(|sent| batches.entry(sent.batch.host_index).or_default().push(sent));
        batches
    }

    /// Returns the content of a repeated batch, unless it has arrived before.
    pub fn find_missed_content(&self, SentBatch { epoch_number, round, batch }: SentBatch) -> Option<Blob> {
        self.result_counts.get(&epoch_number).is_none_or(|&count| count <= round).then_some(batch.content)
    }
}
