//! The part of the supervisor that every process has: its copy of the log, its proposals and its outputs.

use std::ops::Range;
use std::sync::Arc;

use crate::checkpoint::{CheckpointId, StoredParts};
use crate::consensus::Consensus;
use crate::entry::{Entry, InputEntry};
use crate::failure::{Failure, FailureRecord};
use crate::generation::{Address, Generation, GenerationId};
use crate::log::Log;
use crate::message::{Body, Message, SnapshotMessage};
use crate::output::Output;
use crate::settings::{HostIndex, JoinedHost, ProcessId, Settings};
use crate::snapshot::{FetchPosition, SnapshotBatch};
use crate::state::{INITIAL_BOUND, LogState};
use crate::store::StoreVersions;

/// A request that has had no effect is repeated after this many ticks.
pub(crate) const RETRY_TICKS: u64 = 5;

/// The voters together relay about this many versions in a tick.
const RELAYED_VERSION_COUNT: usize = 10_000;

/// About 4,000 bounds.
const COMPACTION_THRESHOLD_BYTES: usize = 256 << 10;
/// A compaction keeps the entries of this many ticks, so that a peer which lags less needs no snapshot.
const COMPACTION_DELAY_TICKS: u64 = 10;

pub(crate) struct Replica {
    pub settings: Settings,
    pub address: Address,
    pub process: ProcessId,
    pub tick: u64,
    pub log: Log,
    /// It advances only in a generation that has started with this process, because `log` may be of another timeline before.
    pub state: LogState,
    /// The process takes part in no earlier generation.
    pub generation: GenerationId,
    /// The longest list that this process has seen. It may be ahead of `state`.
    pub joined_hosts: Vec<JoinedHost>,
    pub recorded_versions: StoreVersions,
    pub stored_parts: StoredParts,
    pub failure_record: FailureRecord,
    /// `generation` cannot start or continue, because what it has validated here is no longer true.
    pub needs_recovery: bool,
    pub outputs: Vec<Output>,
    pub compaction_threshold: usize,
    /// The length of the prefix that the next compaction replaces.
    compactable_length: Option<usize>,
    /// `None` while the log is sealed.
    session: Option<Session>,
    /// The proposals that are not known to be committed, each with the tick at which it was last sent.
    proposals: Vec<(Entry, Option<u64>)>,
}

/// The membership of this process in one generation.
struct Session {
    generation: Arc<Generation>,
    voters: Vec<Address>,
    /// `None` unless this process is a voter.
    consensus: Option<Consensus>,
    /// The index of the generation's `Start`.
    base_index: usize,
    /// The voter that gets the proposals of a process that is none.
    contact: usize,
    /// The committed length at the last flush, and the last tick at which it grew or nothing was pending.
    progress: (usize, u64),
}

impl crate::Supervisor {
    /// Records the versions of another host's stores. Returns false if this process does not know one of their generations.
    pub fn record_versions(&mut self, versions: &StoreVersions) -> bool {
        self.replica.record_versions(versions);
        versions.iter().all(|(node, version)| self.replica.recorded_versions.get(node) >= Some(version))
    }
}

impl Replica {
    pub fn new(settings: Settings, address: Address, process: ProcessId, log: Log, versions: StoreVersions) -> Replica {
        Replica {
            state: LogState::new(&settings),
            joined_hosts: settings.joined_hosts.clone(),
            settings,
            address,
            process,
            tick: 0,
            log,
            generation: GenerationId::default(),
            recorded_versions: versions,
            stored_parts: StoredParts::default(),
            failure_record: FailureRecord::default(),
            needs_recovery: false,
            outputs: Vec::new(),
            compaction_threshold: COMPACTION_THRESHOLD_BYTES,
            compactable_length: None,
            session: None,
            proposals: Vec::new(),
        }
    }

    pub fn send_message(&mut self, to: Address, body: Body) {
        let message = Message { from: self.address, generation: self.generation, body };
        self.outputs.push(Output::Send { to, message });
    }

    pub fn send_committed_batch(&mut self, to: Address, position: FetchPosition) {
        if let Some(batch) = self.log.copy_committed_batch(position.entry_index) {
            self.send_message(to, Body::Committed(batch));
        } else if let Some(snapshot) = self.log.find_snapshot(position.entry_index) {
            let batch = SnapshotBatch { snapshot, first_input_index: position.input_index, inputs: Vec::new() };
            let message = SnapshotMessage { from: self.address, generation: self.generation, batch };
            self.outputs.push(Output::SendSnapshot { to, message });
        }
    }

    /// Stops voting and learning in every generation before `generation`.
    pub fn seal_log(&mut self, generation: GenerationId) {
        self.generation = generation;
        (self.session, self.needs_recovery) = (None, false);
        self.proposals.retain(|(entry, _)| !entry.is_of_one_generation());
    }

    /// Joins the generation with which the log ends.
    pub fn open_session(&mut self) {
        let Some(Entry::Generation(generation)) = self.log.get_suffix().last().cloned() else {
            unreachable!("an installed log ends with its generation");
        };
        self.log.mark_complete();
        let (voters, base_index) = (generation.list_voters(), self.log.get_length());
        let voter = voters.iter().position(|&voter| voter == self.address);
        let consensus = voter.map(|voter| Consensus::new(voter, voters.len(), base_index));
        let progress = (self.log.get_committed_length(), self.tick);
        self.session = Some(Session { generation, voters, consensus, base_index, contact: 0, progress });
        self.proposals.iter_mut().for_each(|(_, sent_at)| *sent_at = None);
    }

    pub fn has_session(&self) -> bool {
        self.session.is_some()
    }

    pub fn has_had_generation(&self) -> bool {
        self.state.get_generation().is_some()
    }

    /// Returns whether `self.generation` has started.
    pub fn is_started(&self) -> bool {
        self.state.get_generation().is_some_and(|generation| generation.id == self.generation)
    }

    /// Proposes `entry` until it is committed, also in later generations.
    pub fn add_proposal(&mut self, entry: Entry) {
        self.proposals.push((entry, None));
    }

    /// Proposes `entry` instead of the proposals that it includes, unless one includes it.
    pub fn add_superseding_proposal(&mut self, entry: Entry) {
        if !self.iter_proposals().any(|proposal| includes_entry(proposal, &entry)) {
            self.proposals.retain(|(proposal, _)| !includes_entry(&entry, proposal));
            self.add_proposal(entry);
        }
    }

    pub fn request_join(&mut self, host: JoinedHost) {
        let entry = Entry::Join(Arc::new(host));
        if !self.state.contains_entry(&entry) && !self.iter_proposals().any(|it| *it == entry) {
            self.add_proposal(entry);
        }
    }

    /// Returns whether `entry` would add a second host at the address of one that has joined.
    fn is_address_conflict(&self, entry: &Entry) -> bool {
        let Entry::Join(host) = entry else { return false };
        // `resume` can have given a host another address than the log has.
        let get_address = |logged: &JoinedHost| {
            self.settings.joined_hosts.iter().find(|it| *it == logged).map_or(logged.address, |it| it.address)
        };
        self.state.joined_hosts.iter().any(|it| get_address(it) == host.address)
    }

    pub fn list_joined_hosts(&self) -> Range<HostIndex> {
        self.settings.initial_host_count..self.settings.initial_host_count + self.joined_hosts.len()
    }

    /// `hosts` are from committed entries. They replace a list of another timeline. A known host keeps its name and address,
    /// which `resume` may have changed since its join, and which the next generation records.
    pub fn learn_hosts(&mut self, hosts: &[JoinedHost]) {
        if !self.joined_hosts.starts_with(hosts) {
            let common_count = self.joined_hosts.iter().zip(hosts).take_while(|(known, it)| known == it).count();
            self.joined_hosts.splice(common_count.., hosts[common_count..].iter().cloned());
            self.outputs.push(Output::LearnHosts(self.joined_hosts.clone()));
        }
    }

    pub fn iter_proposals(&self) -> impl Iterator<Item = &Entry> {
        self.proposals.iter().map(|(entry, _)| entry)
    }

    pub fn record_failure(&mut self, generation: GenerationId, failure: Failure) {
        if self.state.get_generation().is_some_and(|it| it.id == generation) {
            self.failure_record.record_failure(failure, self.state.bound);
            self.needs_recovery |= self.is_started();
        }
    }

    /// A peer's part may arrive before the entry that begins its checkpoint.
    pub fn update_stored_parts(&mut self, id: CheckpointId, update: impl FnOnce(&mut StoredParts)) {
        if id.generation == self.generation && id > self.stored_parts.id {
            self.stored_parts = StoredParts { id, ..StoredParts::default() };
        }
        if id == self.stored_parts.id {
            update(&mut self.stored_parts);
        }
    }

    pub fn record_versions(&mut self, versions: &StoreVersions) {
        for (&node, &version) in versions.iter().filter(|(_, version)| self.state.is_in_lineage(version.generation)) {
            let recorded = self.recorded_versions.entry(node).or_default();
            *recorded = version.max(*recorded);
        }
    }

    pub fn handle_message(&mut self, Message { from, generation, body }: Message) {
        if let Body::Record(versions) = &body {
            return self.record_versions(versions);
        }
        if generation != self.generation {
            return;
        }

        let Some(session) = &mut self.session else { return };
        let sender = session.voters.iter().position(|&voter| voter == from);
        match (body, sender, &mut session.consensus) {
            (Body::Fetch(position), ..) => self.send_committed_batch(from, position),
            (Body::FetchVersions, ..) => {
                self.send_message(from, Body::Record(Arc::new(self.recorded_versions.clone())))
            }
            (Body::Propose(entry), _, Some(_)) => self.send_proposal(entry),
            (Body::Paxos(message), Some(sender), Some(consensus)) => {
                consensus.handle_message(sender, *message, &mut self.log);
            }
            (Body::Committed(batch), Some(sender), _) => {
                session.contact = sender;
                self.log.extend_committed(&batch);
            }
            _ => {}
        }
    }

    pub fn handle_tick(&mut self) {
        self.tick += 1;
        let is_started = self.is_started();
        if is_started && self.tick.is_multiple_of(COMPACTION_DELAY_TICKS) {
            self.compact_log();
        }
        let Some(session) = &mut self.session else { return };
        if let Some(consensus) = &mut session.consensus {
            consensus.handle_tick();
            // OmniPaxos notices a lost message only by the next one, so the leader appends a no-op.
            let is_leader = session.voters[consensus.get_leader()] == self.address;
            if is_started && is_leader && self.tick - session.progress.1 >= RETRY_TICKS {
                consensus.append_entry(Entry::Bound(INITIAL_BOUND), &mut self.log);
                session.progress.1 = self.tick;
            }
        }
        let mut has_timed_out = false;
        for (_, sent_at) in &mut self.proposals {
            has_timed_out |= sent_at.take_if(|sent_at| self.tick - *sent_at >= RETRY_TICKS).is_some();
        }
        session.contact = (session.contact + usize::from(has_timed_out)) % session.voters.len();
        let voter = session.voters[self.tick as usize % session.voters.len()];
        // Hosts report only to the voters, but any one host must be able to show that all the others are old copies.
        if session.consensus.is_none() && self.address.get_host().is_some() {
            let version_count =
                (session.generation.members.len() - session.voters.len()) * self.settings.node_hosts.len();
            // An interval that is coprime to the five voters rotates among them.
            if self.tick.is_multiple_of(version_count.div_ceil(RELAYED_VERSION_COUNT).next_power_of_two() as u64) {
                self.send_message(voter, Body::FetchVersions);
            }
        }
        if voter != self.address {
            self.send_message(voter, Body::Fetch(self.log.get_fetch_position()));
        }
    }

    fn compact_log(&mut self) {
        self.log.release_archived_inputs();
        if let Some(length) = self.compactable_length {
            self.log.compact_prefix(length, &self.settings);
        }
        self.session.iter_mut().flat_map(|session| &mut session.consensus).for_each(Consensus::trim_entries);
        let is_due = self.log.estimate_committed_size() >= self.compaction_threshold;
        self.compactable_length = is_due.then_some(self.log.get_committed_length());
    }

    fn send_proposal(&mut self, entry: Entry) {
        if self.is_address_conflict(&entry) {
            return;
        }
        let Some(session) = &mut self.session else { return };
        let voter = session.voters[session.consensus.as_ref().map_or(session.contact, Consensus::get_leader)];
        let Some(consensus) = session.consensus.as_mut().filter(|_| voter == self.address) else {
            return self.send_message(voter, Body::Propose(entry));
        };
        let suffix = self.log.get_suffix();
        if !self.state.contains_entry(&entry) && !suffix.iter().any(|accepted| includes_entry(accepted, &entry)) {
            consensus.append_entry(entry, &mut self.log);
        }
    }

    /// Sends the proposals and the messages that are due, and applies the committed entries.
    pub fn advance_session(&mut self) {
        for index in 0..self.proposals.len() {
            let (entry, sent_at) = &self.proposals[index];
            if sent_at.is_none() && self.is_started() != matches!(entry, Entry::Start(_)) {
                self.send_proposal(entry.clone());
                self.proposals[index].1 = Some(self.tick);
            }
        }
        let Some(mut session) = self.session.take() else { return };
        let committed_length = self.log.get_committed_length();
        if let Some(consensus) = &mut session.consensus {
            for (voter, message) in consensus.take_messages() {
                self.send_message(session.voters[voter], Body::Paxos(Box::new(message)));
            }
            if session.voters[consensus.get_leader()] == self.address
                && let Some(batch) = self.log.copy_committed_batch(session.progress.0)
            {
                for learner in session.generation.iter_addresses().filter(|it| !session.voters.contains(it)) {
                    self.send_message(learner, Body::Committed(batch.clone()));
                }
            }
        }
        if committed_length > session.progress.0 || committed_length == self.log.get_length() {
            session.progress = (committed_length, self.tick);
        }
        if committed_length > session.base_index {
            self.apply_committed_entries();
        }
        self.session = Some(session);
    }

    fn apply_committed_entries(&mut self) {
        let (was_started, previous_bound) = (self.is_started(), self.state.bound);
        let (previous_begun_id, previous_complete_id) =
            (self.state.last_begun_checkpoint, self.state.checkpoint.as_ref().map(|it| it.id));
        let mut inputs = self.log.advance_state(&mut self.state, self.log.get_committed_length());
        if !self.joined_hosts.starts_with(&self.state.joined_hosts) {
            self.learn_hosts(&self.state.joined_hosts.clone());
        }
        // A snapshot may have dropped a transient input of this process.
        for (entry, _) in self.proposals.iter().filter(|(entry, _)| self.state.contains_entry(entry)) {
            if let Entry::Input(input @ InputEntry { is_transient: true, .. }) = entry
                && !inputs.iter().any(|it| (it.process, it.request_id) == (input.process, input.request_id))
            {
                inputs.push(InputEntry { time: self.state.last_input_time, ..input.clone() });
            }
        }
        self.outputs.extend(inputs.into_iter().map(Output::ApplyInput));
        if !was_started {
            self.recorded_versions.retain(|_, version| self.state.is_in_lineage(version.generation));
            self.failure_record.failures.clear();
            self.outputs.push(Output::Start(self.state.lineage.clone()));
        } else if let Some(checkpoint) = self.state.checkpoint.as_ref().filter(|it| Some(it.id) != previous_complete_id)
        {
            self.outputs.push(Output::CheckpointComplete(checkpoint.clone()));
        }
        if let Some(plan) = self.state.pending_checkpoint.as_ref().filter(|it| it.id != previous_begun_id) {
            self.outputs.push(Output::TakeCheckpoint(plan.clone()));
        }
        if self.state.bound > previous_bound {
            self.outputs.push(Output::RaiseBound(self.state.bound));
        }
        let mut proposals = std::mem::take(&mut self.proposals);
        proposals.retain(|(entry, _)| {
            !matches!(entry, Entry::Start(_)) && !self.state.contains_entry(entry) && !self.is_address_conflict(entry)
        });
        self.proposals = proposals;
    }
}

/// Returns whether `entry` changes nothing after `earlier`.
fn includes_entry(earlier: &Entry, entry: &Entry) -> bool {
    match (earlier, entry) {
        (Entry::Bound(earlier), Entry::Bound(time)) => time <= earlier,
        (Entry::SavedSlot(earlier), Entry::SavedSlot(slot)) => slot <= earlier,
        (Entry::Join(earlier), Entry::Join(host)) => earlier == host || earlier.address == host.address,
        (Entry::Start(_), _) => false,
        _ => earlier == entry,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn later_join_keeps_the_address_of_a_moved_host() {
        let create_host = |id, port| JoinedHost { id, name: String::new(), address: ([127, 0, 0, 1], port).into() };
        let settings = Settings { joined_hosts: vec![create_host(1, 2)], ..Settings::default() };
        let mut replica = Replica::new(settings, Address::Host(0), 1, Log::default(), StoreVersions::default());
        replica.learn_hosts(&[create_host(1, 1), create_host(2, 1)]);
        assert_eq!(Vec::from_iter(replica.joined_hosts.iter().map(|host| host.address.port())), [2, 1]);
    }
}
