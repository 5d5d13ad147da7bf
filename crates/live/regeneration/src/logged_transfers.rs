//! The clients' transfers of the input log, from which the mempool behind a payload follows.
//!
//! A builder gets the log's transfers in order, and those of one time together. Its mempool is therefore a prefix of the log,
//! without some transfers that can no longer execute.

use anyhow::Result;
use slotsim_input_log::{InputLogReader, LoggedInput};
use slotsim_types::{ExecutionState, ProtocolTime, Transfer};
use std::collections::BTreeMap;
use std::path::Path;

/// The nonce, the recipient and the amount, which is the order of a mempool.
type TransferKey = (u64, u32, u64);

pub struct LoggedTransfers {
    reader: Option<InputLogReader>,
    /// By sender, the time at which each transfer was first logged.
    times: BTreeMap<u32, BTreeMap<TransferKey, ProtocolTime>>,
}

impl LoggedTransfers {
    /// Reads nothing until [`LoggedTransfers::list_pending_transfers`].
    pub fn new(input_log_path: Option<&Path>) -> LoggedTransfers {
        LoggedTransfers { reader: input_log_path.map(InputLogReader::follow), times: BTreeMap::new() }
    }

    fn read_new_entries(&mut self) -> Result<()> {
        while let Some(entries) = self.reader.as_mut().map_or(Ok(None), InputLogReader::read_entries)? {
            for entry in entries {
                let LoggedInput::Transfers(transfers) = entry.input else { continue };
                for &Transfer { from, to, amount, nonce } in transfers.iter() {
                    self.times.entry(from).or_default().entry((nonce, to, amount)).or_insert(entry.time);
                }
            }
        }
        Ok(())
    }

    /// Returns the transfers from before `end_time` whose nonces continue those of `state` without a gap, with their times.
    pub fn list_pending_transfers(
        &mut self,
        state: &dyn ExecutionState,
        end_time: ProtocolTime,
    ) -> Result<Vec<(ProtocolTime, Transfer)>> {
        self.read_new_entries()?;
        let mut pending = Vec::new();
        for (&from, times) in &self.times {
            let Some(mut next_nonce) = state.get_account(from).map(|account| account.nonce) else { continue };
            for (&(nonce, to, amount), &time) in times.range((next_nonce, 0, 0)..) {
                if nonce > next_nonce {
                    break;
                } else if time < end_time {
                    pending.push((time, Transfer { from, to, amount, nonce }));
                    next_nonce = nonce + 1;
                }
            }
        }
        Ok(pending)
    }
}

/// Iterates over the mempools that the prefixes of the log leave of `pending`. Those that end near `bid_time` are first.
pub fn iter_mempools(
    pending: Vec<(ProtocolTime, Transfer)>,
    bid_time: ProtocolTime,
) -> impl Iterator<Item = Vec<Transfer>> {
    let mut times = Vec::from_iter(pending.iter().map(|&(time, _)| time));
    times.sort();
    times.dedup();
    let likeliest_count = times.partition_point(|&time| time <= bid_time);
    let mut counts = Vec::from_iter(0..=times.len());
    counts.sort_by_key(|count| count.abs_diff(likeliest_count));
    counts.into_iter().map(move |count| {
        let prefix = pending.iter().filter(|(time, _)| times.get(count).is_none_or(|end_time| time < end_time));
        prefix.map(|&(_, transfer)| transfer).collect()
    })
}
