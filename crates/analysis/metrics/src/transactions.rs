//! The backlog and the latency of arriving transactions. Blocks include the oldest first, so both follow from the rows.

use crate::row::SlotRow;
use slotsim_recording::{BinScale, to_milliseconds};
use slotsim_state::Saveable;
use slotsim_types::{Config, MILLISECOND, Nanos, Slot, TransactionArrivals};

#[derive(Saveable)]
pub(crate) struct TransactionQueue {
    arrivals: TransactionArrivals,
    slot_duration: Nanos,
    bid_cutoff: Nanos,
    /// Of the rows that were passed to `add_row`.
    proven_bytes: u64,
    /// The latest row that was passed to `add_latencies`.
    released_slot: Slot,
    /// The transactions with a latency, by its bin.
    bin_counts: Vec<u64>,
    /// The transactions that the blocks of the warm-up have included.
    warmup_count: u64,
}

impl TransactionQueue {
    pub fn new(config: &Config) -> Option<TransactionQueue> {
        Some(TransactionQueue {
            arrivals: config.transactions?,
            slot_duration: config.timing.slot_duration,
            bid_cutoff: config.timing.bid_cutoff,
            proven_bytes: 0,
            released_slot: Slot::GENESIS,
            bin_counts: Vec::new(),
            warmup_count: 0,
        })
    }

    /// `slot` follows the rows that were added.
    pub fn get_backlog_bytes(&self, slot: Slot) -> u64 {
        self.arrivals.get_backlog_bytes(slot, self.proven_bytes)
    }

    pub fn add_row(&mut self, row: &SlotRow) {
        self.proven_bytes += u64::from(row.get_proven_bytes());
    }

    /// Adds the transactions of `row`, which count as saved once half of the nodes have saved it. The cost is
    /// proportional to the number of bins that they span.
    pub fn add_latencies(&mut self, row: &SlotRow, is_warmup: bool) {
        self.released_slot = Slot(row.slot);
        let Some((save_ms, backlog_bytes)) = row.time_to_save_p50_ms.zip(row.backlog_bytes) else { return };
        let size = u64::from(self.arrivals.size_bytes);
        let backlog_count = backlog_bytes / size;
        let included_count = (u64::from(row.get_proven_bytes()) / size).min(backlog_count);
        if included_count == 0 || is_warmup {
            self.warmup_count += included_count;
            return;
        }
        // Transaction i, counting from 1, arrives i intervals after the bid cutoff of slot 0.
        let newest_index = self.arrivals.count_arrivals(Slot(row.slot)) - backlog_count + included_count;
        let interval = 1000.0 * self.slot_duration as f64 / self.arrivals.count_per_kiloslot as f64;
        let save_time =
            ((row.slot + 1) as Nanos * self.slot_duration + self.bid_cutoff) as f64 + save_ms * MILLISECOND as f64;
        let (min_latency, scale) = (save_time - newest_index as f64 * interval, BinScale::new(self.slot_duration));
        let mut added_count = 0;
        while added_count < included_count {
            let bin = scale.get_bin((min_latency + added_count as f64 * interval) as Nanos);
            let count_up_to_bin = ((scale.get_time(bin) as f64 - min_latency) / interval) as u64 + 1;
            let count = count_up_to_bin.clamp(added_count + 1, included_count) - added_count;
            self.bin_counts.resize(self.bin_counts.len().max(usize::from(bin) + 1), 0);
            self.bin_counts[usize::from(bin)] += count;
            added_count += count;
        }
    }

    /// Returns the upper edge in milliseconds and the count of each non-empty bin.
    pub fn list_latency_bins(&self) -> Vec<(f64, u64)> {
        let scale = BinScale::new(self.slot_duration);
        let bins = (0..=u16::MAX).zip(&self.bin_counts).filter(|&(_, &count)| count > 0);
        bins.map(|(bin, &count)| (to_milliseconds(scale.get_time(bin)), count)).collect()
    }

    /// Returns the number of arrivals up to the bid cutoff of the latest row that have no latency.
    pub fn count_unsaved_transactions(&self) -> u64 {
        self.arrivals
            .count_arrivals(self.released_slot)
            .saturating_sub(self.warmup_count + self.bin_counts.iter().sum::<u64>())
    }
}
