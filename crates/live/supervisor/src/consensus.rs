//! One voter's OmniPaxos instance, which lasts for one generation.
//!
//! A process never loads an instance from its disk, because that may be an old copy. A voter's promise therefore needs no
//! write, and its accepted entries are written only for the next generation to find.

use std::collections::BTreeMap;

use omnipaxos::ballot_leader_election::Ballot;
use omnipaxos::messages::Message;
use omnipaxos::messages::sequence_paxos::PaxosMsg;
use omnipaxos::storage::NoSnapshot;
use omnipaxos::util::LogEntry;
use omnipaxos::{ClusterConfig, OmniPaxos, ServerConfig};
use omnipaxos_storage::memory_storage::MemoryStorage;
use serde::{Deserialize, Serialize};

use crate::entry::Entry;
use crate::log::{Log, Span};
use crate::round_trip::RoundTripMeter;

const ELECTION_TICKS: u64 = 10;
const RESEND_TICKS: u64 = 3;
/// The library's timers slow down with the round trips, by at most this factor. A late heartbeat would cause an election.
const MAX_TIMER_SCALE: u64 = 8;

impl omnipaxos::storage::Entry for Entry {
    type Snapshot = NoSnapshot;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PaxosMessage {
    /// OmniPaxos tolerates lost messages, but not reordered ones.
    sequence_number: u64,
    /// The last `sequence_number` that the sender has received from the recipient.
    received_number: u64,
    decided_count: usize,
    message: Message<Entry>,
}

/// Voters are named by their position in [`Generation::list_voters`](crate::Generation::list_voters).
pub(crate) struct Consensus {
    /// `None` for a single voter, which the library does not support.
    paxos: Option<Box<OmniPaxos<Entry, MemoryStorage<Entry>>>>,
    /// The index in the [`Log`] of the instance's first entry.
    base_index: usize,
    decided_count: usize,
    sent_count: u64,
    received_numbers: Vec<u64>,
    /// The number of the last `AcceptSync` to each voter.
    sync_numbers: Vec<u64>,
    tick: u64,
    /// The last tick that the library has got.
    timer_tick: u64,
    round_trips: RoundTripMeter,
    /// The `decided_count` of each other voter.
    peer_decided_counts: BTreeMap<usize, usize>,
}

impl Consensus {
    pub fn new(voter: usize, voter_count: usize, base_index: usize) -> Consensus {
        let cluster =
            ClusterConfig { configuration_id: 1, nodes: (1..=voter_count as u64).collect(), flexible_quorum: None };
        let server = ServerConfig {
            pid: voter as u64 + 1,
            election_tick_timeout: ELECTION_TICKS,
            resend_message_tick_timeout: RESEND_TICKS,
            buffer_size: 1,
            leader_priority: u32::from(voter == 0),
            ..ServerConfig::default()
        };
        let build = || cluster.build_for_server(server, MemoryStorage::default()).expect("the configuration is valid");
        let paxos = (voter_count > 1).then(build).map(Box::new);
        let peer_decided_counts = (0..voter_count).filter(|&peer| peer != voter).map(|peer| (peer, 0)).collect();
        Consensus {
            paxos,
            base_index,
            peer_decided_counts,
            decided_count: 0,
            sent_count: 0,
            received_numbers: vec![0; voter_count],
            sync_numbers: vec![0; voter_count],
            tick: 0,
            timer_tick: 0,
            round_trips: RoundTripMeter::default(),
        }
    }

    /// Before the first election, this is the voter that would win it.
    pub fn get_leader(&self) -> usize {
        self.paxos.as_ref().and_then(|paxos| paxos.get_current_leader()).map_or(0, |(pid, _)| pid as usize - 1)
    }

    /// Only the leader calls this.
    pub fn append_entry(&mut self, entry: Entry, log: &mut Log) {
        let Some(paxos) = &mut self.paxos else {
            log.append_entry(entry);
            return log.commit_prefix(log.get_length());
        };
        if paxos.get_promise() == Ballot::default() {
            paxos.try_become_leader();
        }
        paxos.append(entry).expect("an instance is never reconfigured");
        self.update_log(log);
    }

    pub fn handle_message(&mut self, sender: usize, message: PaxosMessage, log: &mut Log) {
        // On a slow network a follower repeats these while the answer is in flight. A second answer would begin a session that
        // the follower takes for a lost message, so it would ask again without end.
        let is_request = matches!(
            &message.message,
            Message::SequencePaxos(it) if matches!(it.msg, PaxosMsg::Promise(_) | PaxosMsg::PrepareReq(_))
        );
        if is_request && self.get_timer_scale() > 1 && message.received_number < self.sync_numbers[sender] {
            return;
        }
        if let Some(paxos) = &mut self.paxos
            && message.sequence_number > self.received_numbers[sender]
        {
            self.received_numbers[sender] = message.sequence_number;
            self.peer_decided_counts.insert(sender, message.decided_count);
            self.round_trips.record_message(&message.message, true, self.tick);
            paxos.handle_incoming(message.message);
            self.update_log(log);
        }
    }

    pub fn handle_tick(&mut self) {
        self.tick += 1;
        if self.tick - self.timer_tick >= self.get_timer_scale() {
            self.timer_tick = self.tick;
            self.paxos.iter_mut().for_each(|paxos| paxos.tick());
        }
    }

    /// Returns the factor that makes the interval of the repetitions at least one round trip.
    fn get_timer_scale(&self) -> u64 {
        self.round_trips.get_tick_count().div_ceil(RESEND_TICKS).clamp(1, MAX_TIMER_SCALE)
    }

    /// Frees the entries that every voter has decided. The library would also free those that a voter has only accepted, and
    /// could then not synchronize that voter.
    pub fn trim_entries(&mut self) {
        let count = self.peer_decided_counts.values().copied().fold(self.decided_count, usize::min);
        // Only the leader succeeds, and it tells the others.
        self.paxos.iter_mut().for_each(|paxos| _ = paxos.trim(Some(count)));
    }

    /// Returns the messages to send, each with its recipient.
    pub fn take_messages(&mut self) -> Vec<(usize, PaxosMessage)> {
        let mut messages = Vec::new();
        self.paxos.iter_mut().for_each(|paxos| paxos.take_outgoing_messages(&mut messages));
        let add_number = |message: Message<Entry>| {
            let recipient = message.get_receiver() as usize - 1;
            self.sent_count += 1;
            if matches!(&message, Message::SequencePaxos(it) if matches!(it.msg, PaxosMsg::AcceptSync(_))) {
                self.sync_numbers[recipient] = self.sent_count;
            }
            self.round_trips.record_message(&message, false, self.tick);
            let (sequence_number, received_number) = (self.sent_count, self.received_numbers[recipient]);
            (recipient, PaxosMessage { sequence_number, received_number, decided_count: self.decided_count, message })
        };
        messages.into_iter().map(add_number).collect()
    }

    /// Copies the accepted entries to `log`. They change only in the accept phase, whose ballot is the promised one.
    fn update_log(&mut self, log: &mut Log) {
        let Some(paxos) = self.paxos.as_ref().filter(|paxos| matches!(paxos.get_current_leader(), Some((_, true))))
        else {
            return;
        };
        let read_entry = |index| match paxos.read(index) {
            Some(LogEntry::Decided(entry) | LogEntry::Undecided(entry)) => entry,
            other => unreachable!("entry {index} is {other:?}, although only decided entries are trimmed"),
        };
        let entries = (self.decided_count..paxos.get_accepted_idx()).map(read_entry).collect();
        // This fails if `log` has learned from a peer that more was committed, or something else in a later ballot.
        log.replace_suffix(&Span { start: self.base_index + self.decided_count, entries }, paxos.get_promise());
        self.decided_count = self.decided_count.max(paxos.get_decided_idx());
        if self.decided_count > 0 {
            log.commit_prefix(self.base_index + self.decided_count);
        }
    }
}
