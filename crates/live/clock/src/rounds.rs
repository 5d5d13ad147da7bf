//! Combines the minima of several hosts, and of the messages between them, in rounds.
//!
//! Each host reports once a round to its *leader*. The leaders exchange the sums of their groups, and return the result.
//! A report covers the messages that the host has sent since its previous one, and counts them by recipient. A result
//! applies on a host once that many have arrived there, so its next report covers them in turn.

use crate::Minima;
use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_types::ProtocolTime;
use std::collections::BTreeMap;

/// The reports of some hosts, combined.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RoundResult {
    pub minima: Minima,
    /// The clock must not pass this time.
    pub limit: ProtocolTime,
    /// The number of batches that were sent to each member.
    batch_counts: Vec<u32>,
}

impl RoundResult {
    fn merge(&mut self, other: &RoundResult) {
        (self.minima, self.limit) = (self.minima.merge(other.minima), self.limit.min(other.limit));
        self.batch_counts.iter_mut().zip(&other.batch_counts).for_each(|(count, other)| *count += other);
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
enum Stage {
    Host,
    Group,
    Result,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct RoundMessage {
    round: u64,
    stage: Stage,
    sum: RoundResult,
}

/// One host's side of the rounds of one generation. A *rank* is an index into `members`.
pub struct Rounds {
    members: Vec<usize>,
    rank: usize,
    /// The first ranks are the leaders, and rank `r` belongs to leader `r` modulo this.
    leader_count: usize,
    round: u64,
    has_reported: bool,
    /// What the next report must cover.
    sent_minima: Minima,
    sent_batch_counts: Vec<u32>,
    received_batch_counts: BTreeMap<u64, u32>,
    /// By round and stage, with the number of messages in each.
    sums: BTreeMap<(u64, Stage), (RoundResult, usize)>,
    outbox: Vec<(usize, RoundMessage)>,
}

impl Rounds {
    /// `members` holds the indices of the hosts in ascending order, `host_index` included.
    pub fn new(members: Vec<usize>, host_index: usize, leader_count: usize) -> Rounds {
        Rounds {
            rank: members.binary_search(&host_index).expect("the host is a member"),
            leader_count: leader_count.clamp(1, members.len()),
            round: 0,
            has_reported: false,
            sent_minima: Minima::NONE,
            sent_batch_counts: vec![0; members.len()],
            received_batch_counts: BTreeMap::new(),
            sums: BTreeMap::new(),
            outbox: Vec::new(),
            members,
        }
    }

    /// Returns whether the host waits for the result of the current round.
    pub fn has_reported(&self) -> bool {
        self.has_reported
    }

    /// Records a batch of messages with `minima` to another host. Returns the round that its recipient must be told.
    pub fn record_sent_batch(&mut self, host_index: usize, minima: Minima) -> u64 {
        self.sent_batch_counts[self.members.binary_search(&host_index).expect("the recipient is a member")] += 1;
        self.sent_minima = self.sent_minima.merge(minima);
        self.round + u64::from(self.has_reported)
    }

    /// Records a batch whose messages this host's minima now cover.
    pub fn record_received_batch(&mut self, round: u64) {
        *self.received_batch_counts.entry(round).or_default() += 1;
    }

    pub fn report_minima(&mut self, minima: Minima, limit: ProtocolTime) {
        assert!(!std::mem::replace(&mut self.has_reported, true), "round {} has a report already", self.round);
        let minima = minima.merge(std::mem::replace(&mut self.sent_minima, Minima::NONE));
        let batch_counts = std::mem::replace(&mut self.sent_batch_counts, vec![0; self.members.len()]);
        let sum = RoundResult { minima, limit, batch_counts };
        self.send_message([self.rank % self.leader_count], RoundMessage { round: self.round, stage: Stage::Host, sum });
    }

    pub fn handle_message(&mut self, RoundMessage { round, stage, sum }: RoundMessage) {
        let entry = self.sums.entry((round, stage)).and_modify(|(total, _)| total.merge(&sum)).or_insert((sum, 0));
        entry.1 += 1;
        let group = (self.rank..self.members.len()).step_by(self.leader_count);
        let leaders = (0..self.leader_count).step_by(1);
        let (sender_count, recipients, next_stage) = match stage {
            Stage::Host => (group.len(), leaders, Stage::Group),
            Stage::Group => (leaders.len(), group, Stage::Result),
            Stage::Result => return,
        };
        if entry.1 == sender_count {
            let (sum, _) = self.sums.remove(&(round, stage)).expect("the entry exists");
            self.send_message(recipients, RoundMessage { round, stage: next_stage, sum });
        }
    }

    fn send_message(&mut self, ranks: impl IntoIterator<Item = usize>, message: RoundMessage) {
        for rank in ranks {
            match rank == self.rank {
                true => self.handle_message(message.clone()),
                false => self.outbox.push((self.members[rank], message.clone())),
            }
        }
    }

    /// Returns the messages to send, each with the index of its host.
    pub fn take_messages(&mut self) -> Vec<(usize, RoundMessage)> {
        std::mem::take(&mut self.outbox)
    }

    /// Ends the current round, once its result and every batch that it counts for this host have arrived.
    pub fn take_result(&mut self) -> Option<RoundResult> {
        let key = (self.round, Stage::Result);
        if self.sums.get(&key)?.0.batch_counts[self.rank]
            != self.received_batch_counts.get(&self.round).map_or(0, |n| *n)
        {
            return None;
        }
        self.received_batch_counts.remove(&self.round);
        (self.round, self.has_reported) = (self.round + 1, false);
        self.sums.remove(&key).map(|(result, _)| result)
    }
}
