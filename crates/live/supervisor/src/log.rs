//! One process's copy of the replicated log: a committed prefix, and a suffix that it has only accepted.

use std::sync::Arc;

use omnipaxos::ballot_leader_election::Ballot;
use serde::{Deserialize, Serialize};

use crate::entry::Entry;
use crate::generation::{Generation, GenerationId};

/// A batch of committed entries ends once it has this size.
const BATCH_BYTES: usize = 1 << 20;

/// The round, the priority and the id of a Paxos leader.
type BallotKey = (u32, u32, u64);

#[derive(Clone, Debug, Default)]
pub struct Log {
    entries: Vec<Entry>,
    committed_length: usize,
    /// The ballot in which the suffix was accepted. Each generation counts its own.
    ballot: BallotKey,
    /// Each [`Entry::Generation`] with its index.
    generations: Vec<(usize, Arc<Generation>)>,
    /// This prefix of `entries` has not changed since the last [`LogWrite`].
    written_length: usize,
    is_changed: bool,
    needs_sync: bool,
}

/// One record of the log's file. It replaces the entries from `start` on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LogWrite {
    span: Span,
    committed_length: usize,
    ballot: BallotKey,
    #[serde(skip)]
    needs_sync: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Span {
    pub start: usize,
    pub entries: Vec<Entry>,
}

/// Describes a log well enough to compare it with another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LogSummary {
    pub length: usize,
    pub committed_length: usize,
    ballot: BallotKey,
    generation_ids: Vec<(usize, GenerationId)>,
    /// The last generation that has a `Start`.
    pub started_generation: Option<Arc<Generation>>,
    /// Those after it. Another log may show that one of them has started.
    pub later_generations: Vec<Arc<Generation>>,
}

#[derive(Debug, thiserror::Error)]
#[error("a record for the entries from {start} on, with {committed_length} committed, follows a log of {length}")]
pub struct InvalidWrite {
    start: usize,
    committed_length: usize,
    length: usize,
}

impl LogWrite {
    pub fn needs_sync(&self) -> bool {
        self.needs_sync
    }
}

impl Log {
    /// Replays one record of the log's file.
    pub fn apply_write(&mut self, write: &LogWrite) -> Result<(), InvalidWrite> {
        let &LogWrite { span: Span { start, ref entries }, committed_length, ballot, .. } = write;
        if start > self.entries.len() || committed_length > start + entries.len() {
            return Err(InvalidWrite { start, committed_length, length: self.entries.len() });
        }
        self.truncate_entries(start);
        self.merge_entries(start, entries);
        (self.committed_length, self.ballot) = (committed_length, ballot);
        self.mark_written();
        Ok(())
    }

    /// Returns the changes since the previous call.
    pub(crate) fn take_write(&mut self) -> Option<LogWrite> {
        let write = self.is_changed.then(|| LogWrite {
            span: self.copy_span(self.written_length, self.entries.len()),
            committed_length: self.committed_length,
            ballot: self.ballot,
            needs_sync: self.needs_sync,
        });
        self.mark_written();
        write
    }

    fn mark_written(&mut self) {
        (self.written_length, self.is_changed, self.needs_sync) = (self.entries.len(), false, false);
    }

    pub(crate) fn get_entries(&self) -> &[Entry] {
        &self.entries
    }

    pub(crate) fn get_committed_length(&self) -> usize {
        self.committed_length
    }

    pub(crate) fn copy_suffix(&self) -> Span {
        self.copy_span(self.committed_length, self.entries.len())
    }

    /// Returns the next committed entries from `start` on, if there are any.
    pub(crate) fn copy_committed_batch(&self, start: usize) -> Option<Span> {
        let mut byte_count = 0;
        let has_room = |entry: &&Entry| {
            let data_bytes = if let Entry::Input(input) = entry { input.data.len() } else { 0 };
            let previous_count = byte_count;
            byte_count += size_of::<Entry>() + data_bytes;
            previous_count < BATCH_BYTES
        };
        let count = self.entries.get(start..self.committed_length)?.iter().take_while(has_room).count();
        (count > 0).then(|| self.copy_span(start, start + count))
    }

    fn copy_span(&self, start: usize, end: usize) -> Span {
        Span { start, entries: self.entries[start..end].to_vec() }
    }

    /// Adds entries that are committed in a log of the same timeline. The rest of the suffix stays unless they contradict it.
    pub(crate) fn extend_committed(&mut self, span: &Span) {
        let known_count = self.committed_length.checked_sub(span.start);
        if let Some(entries) = known_count.and_then(|count| span.entries.get(count..)) {
            self.merge_entries(self.committed_length, entries);
            self.commit_prefix(self.committed_length + entries.len());
        }
    }

    /// Makes `span` the end of the log. Returns false, and changes nothing, unless it continues the committed prefix.
    pub(crate) fn replace_suffix(&mut self, span: &Span, ballot: Ballot) -> bool {
        let start = span.start.max(self.committed_length);
        let committed_entries = self.entries.get(span.start..start);
        let Some(entries) = committed_entries.and_then(|entries| span.entries.strip_prefix(entries)) else {
            return false;
        };
        self.merge_entries(start, entries);
        self.truncate_entries(start + entries.len());
        let ballot = (ballot.n, ballot.priority, ballot.pid);
        if std::mem::replace(&mut self.ballot, ballot) != ballot {
            (self.is_changed, self.needs_sync) = (true, true);
        }
        true
    }

    pub(crate) fn append_entry(&mut self, entry: Entry) {
        if let Entry::Generation(generation) = &entry {
            self.generations.push((self.entries.len(), generation.clone()));
            self.ballot = BallotKey::default();
        }
        self.entries.push(entry);
        (self.is_changed, self.needs_sync) = (true, true);
    }

    pub(crate) fn commit_prefix(&mut self, length: usize) {
        if let Some(entries @ [_, ..]) = self.entries.get(self.committed_length..length) {
            // After a power cut, only the committed prefix keeps the log of another timeline from replacing this one.
            self.needs_sync |= entries.iter().any(|entry| !matches!(entry, Entry::Bound(_)));
            (self.committed_length, self.is_changed) = (length, true);
        }
    }

    /// Discards a log of another timeline.
    pub(crate) fn clear_entries(&mut self) {
        self.truncate_entries(0);
        self.committed_length = 0;
    }

    fn merge_entries(&mut self, start: usize, entries: &[Entry]) {
        for (index, entry) in (start..).zip(entries) {
            if self.entries.get(index) != Some(entry) {
                self.truncate_entries(index);
                self.append_entry(entry.clone());
            }
        }
    }

    fn truncate_entries(&mut self, length: usize) {
        if length < self.entries.len() {
            self.entries.truncate(length);
            self.generations.retain(|&(index, _)| index < length);
            (self.written_length, self.is_changed, self.needs_sync) = (self.written_length.min(length), true, true);
        }
    }

    pub(crate) fn create_summary(&self) -> LogSummary {
        let has_start = |(index, _): &(usize, _)| matches!(self.entries.get(index + 1), Some(Entry::Start(_)));
        let started_count = self.generations.iter().rposition(has_start).map_or(0, |position| position + 1);
        let (started, later) = self.generations.split_at(started_count);
        LogSummary {
            length: self.entries.len(),
            committed_length: self.committed_length,
            ballot: self.ballot,
            generation_ids: self.generations.iter().map(|(index, generation)| (*index, generation.id)).collect(),
            started_generation: started.last().map(|(_, generation)| generation.clone()),
            later_generations: later.iter().map(|(_, generation)| generation.clone()).collect(),
        }
    }
}

impl LogSummary {
    /// Returns whether the committed prefixes differ. Within a generation they cannot, so its id and index suffice.
    pub fn conflicts_with(&self, other: &LogSummary) -> bool {
        !self.has_same_generations(other, self.committed_length.min(other.committed_length))
    }

    /// Returns whether this log, with its suffix, can contain all that `other` has committed.
    pub fn can_extend(&self, other: &LogSummary) -> bool {
        self.length >= other.committed_length && self.has_same_generations(other, other.committed_length)
    }

    fn has_same_generations(&self, other: &LogSummary, length: usize) -> bool {
        let is_in_prefix = |&&(index, _): &&(usize, GenerationId)| index < length;
        self.generation_ids.iter().take_while(is_in_prefix).eq(other.generation_ids.iter().take_while(is_in_prefix))
    }

    pub fn has_generation(&self, generation: GenerationId) -> bool {
        self.generation_ids.iter().rev().any(|&(_, id)| id == generation)
    }

    pub fn get_last_generation(&self) -> GenerationId {
        self.generation_ids.last().map(|&(_, id)| id).unwrap_or_default()
    }

    /// Among the logs of a majority, the one with the highest rank contains every committed entry.
    pub fn get_rank(&self) -> impl Ord + use<> {
        (self.get_last_generation(), self.ballot, self.length)
    }
}
