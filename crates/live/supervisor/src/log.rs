//! One process's copy of the replicated log: a snapshot, further committed entries, and a suffix that it has only accepted.

use std::sync::Arc;

use omnipaxos::ballot_leader_election::Ballot;
use serde::{Deserialize, Serialize};
use slotsim_types::{ProtocolTime, Slot};

use crate::entry::{Entry, InputEntry};
use crate::generation::{Generation, GenerationId};
use crate::lineage::Lineage;
use crate::settings::Settings;
use crate::snapshot::{FetchPosition, Snapshot, SnapshotBatch};
use crate::state::LogState;
use crate::summary::{BallotKey, LogSummary};

/// A batch of committed entries ends once it has this size.
const BATCH_BYTES: usize = 1 << 20;

#[derive(Clone, Debug, Default)]
pub struct Log {
    snapshot: Option<Arc<Snapshot>>,
    /// The last inputs of the snapshot, until the process has written and applied them.
    archive_tail: Vec<InputEntry>,
    /// The inputs after those, while a later snapshot is fetched.
    fetched_inputs: Vec<InputEntry>,
    /// Those after the snapshot. All indices and lengths count from the run's first entry.
    entries: Vec<Entry>,
    committed_length: usize,
    /// The ballot in which the suffix was accepted. Each generation counts its own.
    ballot: BallotKey,
    /// Each [`Entry::Generation`] with its index.
    generations: Vec<(usize, Arc<Generation>)>,
    /// This prefix has not changed since the last [`LogWrite`].
    written_length: usize,
    written_archive_length: usize,
    is_changed: bool,
    needs_sync: bool,
    /// See [`Log::mark_damaged`].
    is_damaged: bool,
}

/// One record of the log's file. It replaces the entries from `start` on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LogWrite {
    snapshot: Option<Arc<Snapshot>>,
    span: Span,
    committed_length: usize,
    ballot: BallotKey,
    #[serde(skip)]
    new_archived_inputs: Vec<InputEntry>,
    #[serde(skip)]
    needs_sync: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Span {
    pub start: usize,
    pub entries: Vec<Entry>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum CommittedBatch {
    Entries(Span),
    Snapshot(SnapshotBatch),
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

    /// Returns the number of archived inputs that the record needs, if it replaces all earlier records.
    pub fn get_archive_length(&self) -> Option<usize> {
        self.snapshot.as_ref().map(|snapshot| snapshot.state.input_count).or((self.span.start == 0).then_some(0))
    }

    /// Returns the last of those inputs, which the archive lacks. They must be durable before the record.
    pub fn get_new_archived_inputs(&self) -> &[InputEntry] {
        &self.new_archived_inputs
    }
}

impl Log {
    /// Returns an empty log for a file whose first record needs `archived_inputs`.
    pub fn with_archive(archived_inputs: Vec<InputEntry>) -> Log {
        Log { archive_tail: archived_inputs, ..Log::default() }
    }

    /// Records that the log's file had further durable records, which cannot be read. The log then counts toward no
    /// majority until it has been completed for a new generation.
    pub fn mark_damaged(&mut self) {
        self.is_damaged = true;
    }

    pub fn is_damaged(&self) -> bool {
        self.is_damaged
    }

    pub(crate) fn mark_complete(&mut self) {
        self.is_damaged = false;
    }

    /// Replays one record of the log's file.
    pub fn apply_write(&mut self, write: &LogWrite) -> Result<(), InvalidWrite> {
        let &LogWrite { span: Span { start, ref entries }, committed_length, ballot, .. } = write;
        if self.get_length() == 0 && write.get_archive_length() == Some(self.archive_tail.len()) {
            write.snapshot.iter().for_each(|snapshot| self.replace_by_snapshot(snapshot));
        }
        let (base_index, length) = (self.get_base_index(), self.get_length());
        if !(base_index..=length).contains(&start) || !(base_index..=start + entries.len()).contains(&committed_length)
        {
            return Err(InvalidWrite { start, committed_length, length });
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
            snapshot: self.snapshot.clone().filter(|_| self.written_length < self.get_base_index()),
            span: self.copy_span(self.written_length.max(self.get_base_index()), self.get_length()),
            committed_length: self.committed_length,
            ballot: self.ballot,
            new_archived_inputs: self.get_archived_inputs(self.written_archive_length).to_vec(),
            needs_sync: self.needs_sync,
        });
        self.mark_written();
        write
    }

    fn mark_written(&mut self) {
        (self.written_length, self.written_archive_length) = (self.get_length(), self.get_archive_length());
        (self.is_changed, self.needs_sync) = (false, false);
    }

    /// Returns the number of entries that the snapshot has replaced.
    fn get_base_index(&self) -> usize {
        self.snapshot.as_ref().map_or(0, |snapshot| snapshot.state.applied_length)
    }

    fn get_archive_length(&self) -> usize {
        self.snapshot.as_ref().map_or(0, |snapshot| snapshot.state.input_count)
    }

    fn get_archived_inputs(&self, start: usize) -> &[InputEntry] {
        &self.archive_tail[start + self.archive_tail.len() - self.get_archive_length()..]
    }

    pub(crate) fn get_length(&self) -> usize {
        self.get_base_index() + self.entries.len()
    }

    pub(crate) fn get_committed_length(&self) -> usize {
        self.committed_length
    }

    fn get_entries(&self, start: usize, end: usize) -> &[Entry] {
        &self.entries[start - self.get_base_index()..end - self.get_base_index()]
    }

    pub(crate) fn get_suffix(&self) -> &[Entry] {
        self.get_entries(self.committed_length, self.get_length())
    }

    pub(crate) fn copy_suffix(&self) -> Span {
        self.copy_span(self.committed_length, self.get_length())
    }

    fn copy_span(&self, start: usize, end: usize) -> Span {
        Span { start, entries: self.get_entries(start, end).to_vec() }
    }

    /// Advances `state` to the first `length` entries, and returns their new inputs.
    pub(crate) fn advance_state(&self, state: &mut LogState, length: usize) -> Vec<InputEntry> {
        let mut inputs = Vec::new();
        if let Some(snapshot) = self.snapshot.as_ref().filter(|it| it.state.applied_length > state.applied_length) {
            inputs = self.get_archived_inputs(state.input_count).to_vec();
            state.clone_from(&snapshot.state);
        }
        inputs.extend(state.apply_entries(self.get_entries(state.applied_length, length)));
        inputs
    }

    /// Returns the generations, the inputs and the bound of a log that was just read, as if all its entries were committed.
    pub fn read_contents(&self, settings: &Settings) -> (Lineage, Vec<InputEntry>, ProtocolTime) {
        let (state, inputs) = self.read_state(settings);
        (state.lineage, inputs, state.bound)
    }

    /// Like [`Log::read_contents`], for the last saved slot.
    pub fn read_saved_slot(&self, settings: &Settings) -> Slot {
        self.read_state(settings).0.saved_slot
    }

    fn read_state(&self, settings: &Settings) -> (LogState, Vec<InputEntry>) {
        let mut state = LogState::new(settings);
        let inputs = self.advance_state(&mut state, self.get_length());
        (state, inputs)
    }

    /// Also finds a generation that has not started.
    pub fn has_generation(&self, id: GenerationId) -> bool {
        self.generations.iter().any(|(_, generation)| generation.id == id)
    }

    pub(crate) fn estimate_committed_size(&self) -> usize {
        self.get_entries(self.get_base_index(), self.committed_length).iter().map(Entry::estimate_size).sum()
    }

    /// Replaces the first `length` entries, which are committed, by a snapshot.
    pub(crate) fn compact_prefix(&mut self, length: usize, settings: &Settings) {
        let Some(entry_count @ 1..) = length.checked_sub(self.get_base_index()) else { return };
        let mut state = self.snapshot.as_ref().map_or_else(|| LogState::new(settings), |it| it.state.clone());
        let inputs = self.advance_state(&mut state, length);
        self.archive_tail.extend(inputs.into_iter().filter(|input| !input.is_transient));
        let generations = self.generations.iter().take_while(|(index, _)| *index < length).cloned().collect();
        self.entries.drain(..entry_count);
        self.set_snapshot(Arc::new(Snapshot { state, generations }));
    }

    /// Frees the archived inputs once they are written. Call it only when the process has applied them.
    pub(crate) fn release_archived_inputs(&mut self) {
        if self.written_archive_length == self.get_archive_length() {
            self.archive_tail = Vec::new();
        }
    }

    fn set_snapshot(&mut self, snapshot: Arc<Snapshot>) {
        (self.snapshot, self.fetched_inputs) = (Some(snapshot), Vec::new());
        (self.written_length, self.is_changed, self.needs_sync) = (0, true, true);
    }

    /// The accepted entries after the snapshot stay if they are of its generation, because they may be committed.
    fn replace_by_snapshot(&mut self, snapshot: &Arc<Snapshot>) {
        let length = snapshot.state.applied_length;
        let generations = self.generations.iter().take_while(|(index, _)| *index < length);
        if !generations.eq(&snapshot.generations) {
            (self.entries, self.ballot) = Default::default();
            self.generations.clone_from(&snapshot.generations);
        }
        self.entries.drain(..self.entries.len().min(length - self.get_base_index()));
        self.committed_length = length;
        self.set_snapshot(snapshot.clone());
    }

    pub(crate) fn get_fetch_position(&self) -> FetchPosition {
        let input_index = self.get_archive_length() + self.fetched_inputs.len();
        FetchPosition { entry_index: self.committed_length, input_index }
    }

    /// Returns the snapshot, if it has replaced the entry at `index`.
    pub(crate) fn find_snapshot(&self, index: usize) -> Option<Arc<Snapshot>> {
        self.snapshot.clone().filter(|_| index < self.get_base_index())
    }

    /// Returns the next committed entries from `start` on, if the log has any.
    pub(crate) fn copy_committed_batch(&self, start: usize) -> Option<CommittedBatch> {
        let mut byte_count = 0;
        let has_room = |entry: &&Entry| {
            let previous_count = byte_count;
            byte_count += entry.estimate_size();
            previous_count < BATCH_BYTES
        };
        (self.get_base_index()..self.committed_length).contains(&start).then(|| {
            let count = self.get_entries(start, self.committed_length).iter().take_while(has_room).count();
            CommittedBatch::Entries(self.copy_span(start, start + count))
        })
    }

    /// Adds what is committed in a log of the same timeline, and returns whether any of it was new. The rest of the suffix
    /// stays unless that contradicts it.
    pub(crate) fn extend_committed(&mut self, batch: &CommittedBatch) -> bool {
        let position = self.get_fetch_position();
        match batch {
            CommittedBatch::Entries(span) => {
                let known_count = self.committed_length.checked_sub(span.start);
                if let Some(entries) = known_count.and_then(|count| span.entries.get(count..)) {
                    self.merge_entries(self.committed_length, entries);
                    self.commit_prefix(self.committed_length + entries.len());
                }
            }
            CommittedBatch::Snapshot(SnapshotBatch { snapshot, first_input_index, inputs })
                if snapshot.state.applied_length > self.committed_length
                    && *first_input_index == position.input_index =>
            {
                self.fetched_inputs.extend_from_slice(inputs);
                if let Some(inputs) = self.fetched_inputs.get(..snapshot.state.input_count - self.get_archive_length())
                {
                    self.archive_tail.extend_from_slice(inputs);
                    self.replace_by_snapshot(snapshot);
                }
            }
            CommittedBatch::Snapshot(_) => {}
        }
        self.get_fetch_position() != position
    }

    /// Makes `span` the end of the log. Returns false, and changes nothing, unless it continues the committed entries.
    pub(crate) fn replace_suffix(&mut self, span: &Span, ballot: Ballot) -> bool {
        let (first_index, start) = (span.start.max(self.get_base_index()), span.start.max(self.committed_length));
        let entries = span.entries.get(first_index - span.start..).filter(|_| start <= self.get_length());
        let Some(entries) = entries.and_then(|entries| entries.strip_prefix(self.get_entries(first_index, start)))
        else {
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
            self.generations.push((self.get_length(), generation.clone()));
            self.ballot = BallotKey::default();
        }
        self.entries.push(entry);
        (self.is_changed, self.needs_sync) = (true, true);
    }

    pub(crate) fn commit_prefix(&mut self, length: usize) {
        if (self.committed_length + 1..=self.get_length()).contains(&length) {
            let entries = self.get_entries(self.committed_length, length);
            // After a power cut, only the committed prefix keeps the log of another timeline from replacing this one.
            self.needs_sync |= entries.iter().any(|entry| !matches!(entry, Entry::Bound(_) | Entry::SavedSlot(_)));
            (self.committed_length, self.is_changed) = (length, true);
        }
    }

    /// Discards a log of another timeline.
    pub(crate) fn clear_entries(&mut self) {
        *self = Log { is_changed: true, needs_sync: true, ..Log::default() };
    }

    fn merge_entries(&mut self, start: usize, entries: &[Entry]) {
        for (index, entry) in (start..).zip(entries) {
            if self.entries.get(index - self.get_base_index()) != Some(entry) {
                self.truncate_entries(index);
                self.append_entry(entry.clone());
            }
        }
    }

    fn truncate_entries(&mut self, length: usize) {
        if length < self.get_length() {
            self.entries.truncate(length - self.get_base_index());
            self.generations.retain(|&(index, _)| index < length);
            (self.written_length, self.is_changed, self.needs_sync) = (self.written_length.min(length), true, true);
        }
    }

    pub(crate) fn create_summary(&self) -> LogSummary {
        let has_start = |(index, generation): &(usize, Arc<Generation>)| match self.find_snapshot(index + 1) {
            Some(snapshot) => snapshot.state.is_in_lineage(generation.id),
            None => matches!(self.entries.get(index + 1 - self.get_base_index()), Some(Entry::Start(_))),
        };
        let started_count = self.generations.iter().rposition(has_start).map_or(0, |position| position + 1);
        let (started, later) = self.generations.split_at(started_count);
        LogSummary {
            length: self.get_length(),
            committed_length: self.committed_length,
            ballot: self.ballot,
            is_damaged: self.is_damaged,
            generation_ids: self.generations.iter().map(|(index, generation)| (*index, generation.id)).collect(),
            started_generation: started.last().map(|(_, generation)| generation.clone()),
            later_generations: later.iter().map(|(_, generation)| generation.clone()).collect(),
        }
    }
}
