//! The writes of one disk that are not durable yet, and the timing of its flushes.

use slotsim_backend::FlushTimer;
use slotsim_state::Saveable;
use slotsim_types::{ChainSegment, INITIAL_BUFFER_CAPACITY, Nanos, ProtocolTime, Slot, Write, prefetch_queue};
use std::collections::VecDeque;

#[derive(Saveable)]
pub struct Journal {
    unsynced_writes: VecDeque<Write>,
    /// The number of writes that have left `unsynced_writes`.
    synced_count: u64,
    /// For each outstanding flush, the value that `synced_count` has once it completes.
    flush_targets: VecDeque<u64>,
    flush_timer: FlushTimer,
}

impl Journal {
    pub(crate) fn new() -> Journal {
        Journal {
            unsynced_writes: VecDeque::with_capacity(2 * INITIAL_BUFFER_CAPACITY),
            synced_count: 0,
            flush_targets: VecDeque::with_capacity(INITIAL_BUFFER_CAPACITY),
            flush_timer: FlushTimer::default(),
        }
    }

    #[inline]
    pub(crate) fn append_write(&mut self, write: Write) {
        self.unsynced_writes.push_back(write);
    }

    /// Starts loading the buffers that a write and a flush touch.
    #[inline(always)]
    pub fn prefetch_buffers(&self) {
        prefetch_queue(&self.unsynced_writes, 3);
        prefetch_queue(&self.flush_targets, 1);
    }

    /// Returns when a flush requested at `now` completes. The disk runs one fsync at a time, and the flushes
    /// that wait for the next one share it.
    #[inline]
    pub(crate) fn start_flush(&mut self, now: ProtocolTime, fsync_duration: Nanos) -> ProtocolTime {
        self.flush_targets.push_back(self.synced_count + self.unsynced_writes.len() as u64);
        self.flush_timer.start_flush(now, fsync_duration)
    }

    /// Ends the oldest outstanding flush, and returns the writes that become durable.
    #[inline]
    pub(crate) fn complete_flush(&mut self) -> impl Iterator<Item = Write> {
        let write_count = self.flush_targets.pop_front().expect("a flush is outstanding");
        std::iter::from_fn(move || {
            if self.unsynced_writes.is_empty() {
                // This rewinds the ring buffer, so that the next writes reuse the same cache lines.
                self.unsynced_writes.clear();
            }
            self.unsynced_writes.pop_front_if(|_| self.synced_count < write_count).inspect(|_| self.synced_count += 1)
        })
    }

    /// Empties the journal of a process that has stopped, and returns the writes of its outstanding flushes. Later
    /// writes were still in the process's memory.
    pub(crate) fn take_flushing_writes(&mut self) -> impl Iterator<Item = Write> + use<> {
        let Journal { unsynced_writes, synced_count, flush_targets, .. } = std::mem::replace(self, Journal::new());
        unsynced_writes.into_iter().take(flush_targets.back().map_or(0, |count| count - synced_count) as usize)
    }

    /// Counts the writes from the first unsynced one.
    pub(crate) fn restart_counts(&mut self) {
        let synced_count = std::mem::take(&mut self.synced_count);
        self.flush_targets.iter_mut().for_each(|target| *target -= synced_count);
    }

    /// Iterates over the writes that are not durable yet, oldest first.
    pub fn iter_unsynced_writes(&self) -> impl Iterator<Item = &Write> {
        self.unsynced_writes.iter()
    }

    pub fn find_unsynced_commit(&self) -> Option<&ChainSegment> {
        self.unsynced_writes.iter().find_map(|write| match write {
            Write::Commit(segment) => Some(segment),
            _ => None,
        })
    }
}

/// Extends the `synced` result of a [`Read::Chain`] by `commit`, whose records clients may see already (V5), if all its
/// blocks are above `after_slot` and within `limit`.
pub fn append_commit(
    synced: Option<ChainSegment>,
    commit: Option<&ChainSegment>,
    after_slot: Slot,
    limit: u32,
) -> Option<ChainSegment> {
    let synced_blocks = synced.as_ref().map_or(&[][..], |segment| &segment.blocks);
    match commit {
        Some(commit)
            if commit.blocks[0].slot > after_slot && synced_blocks.len() + commit.blocks.len() <= limit as usize =>
        {
            Some(ChainSegment { blocks: [synced_blocks, &commit.blocks].concat(), ..commit.clone() })
        }
        _ => synced,
    }
}
