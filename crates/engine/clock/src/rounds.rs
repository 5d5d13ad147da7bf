//! Combines the minima of several hosts in rounds, and routes batches of messages together with the reports.
//!
//! The hosts form *groups*, and each host also belongs to a *lane*. A group has one *router* for each lane.
//!
//! 1. A host sends its report to every router of its group, with its batches for that router's lane.
//! 2. A router sends the sum of its group to the routers of its lane, with the batches for their groups.
//! 3. A router sends the result to the other hosts of its group and lane, with their batches.
//!
//! Groups of one host need only step 2. One lane takes the fewest messages, and a lane for each host of a group needs no
//! step 3 and spreads the bytes evenly. Each round's number of lanes follows from the number of batches in the previous one.

use crate::Minima;
use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_types::{Blob, ProtocolTime};
use std::collections::BTreeMap;
use std::mem;

/// Encoded messages from one host to another.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Batch {
    /// The index of the recipient.
    pub host_index: usize,
    pub content: Blob,
}

/// The reports of some hosts, combined.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RoundResult {
    pub minima: Minima,
    /// The clock must not pass this time.
    pub limit: ProtocolTime,
    /// The batches whose route passes the host that has this value.
    pub batches: Vec<Batch>,
    /// The number of batches to all hosts.
    batch_count: usize,
}

impl RoundResult {
    const EMPTY: RoundResult =
        RoundResult { minima: Minima::NONE, limit: ProtocolTime::MAX, batches: Vec::new(), batch_count: 0 };

    fn merge(&mut self, other: RoundResult) {
        (self.minima, self.limit) = (self.minima.merge(other.minima), self.limit.min(other.limit));
        self.batches.extend(other.batches);
        self.batch_count += other.batch_count;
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
    lane_count: usize,
    stage: Stage,
    sum: RoundResult,
}

impl RoundMessage {
    pub fn has_batches(&self) -> bool {
        !self.sum.batches.is_empty()
    }
}

/// One host's side of the rounds of one epoch. A *rank* is an index into `members`.
pub struct Rounds {
    members: Vec<usize>,
    rank: usize,
    /// Rank `r` is in group `r` modulo this. The routers are the lowest ranks.
    group_count: usize,
    /// That of the current round.
    lane_count: usize,
    round: u64,
    has_reported: bool,
    /// By round and stage, with the number of messages in each.
    sums: BTreeMap<(u64, Stage), (RoundResult, usize)>,
    outbox: Vec<(usize, RoundMessage)>,
}

impl Rounds {
    /// `members` holds the indices of the hosts in ascending order, `host_index` included.
    pub fn new(members: Vec<usize>, host_index: usize, group_count: usize) -> Rounds {
        Rounds {
            rank: members.binary_search(&host_index).expect("the host is a member"),
            group_count: group_count.clamp(1, members.len()),
            lane_count: 1,
            round: 0,
            has_reported: false,
            sums: BTreeMap::new(),
            outbox: Vec::new(),
            members,
        }
    }

    /// Returns the number of the current round. This host has taken the results of all earlier ones.
    pub fn get_round(&self) -> u64 {
        self.round
    }

    /// Returns whether the host waits for the result of the current round.
    pub fn has_reported(&self) -> bool {
        self.has_reported
    }

    /// Returns whether every report goes straight to every host. Whatever precedes a report on a connection then arrives
    /// before the result, and need not be in a [`Batch`].
    pub fn is_direct(&self) -> bool {
        self.group_count == self.members.len()
    }

    /// `minima` must cover the messages that this host has sent since its previous report, `batches` included.
    pub fn report_minima(&mut self, minima: Minima, limit: ProtocolTime, batches: Vec<Batch>) {
        assert!(!mem::replace(&mut self.has_reported, true), "round {} has a report already", self.round);
        let sum = RoundResult { minima, limit, batch_count: batches.len(), batches };
        self.send_message(RoundMessage { round: self.round, lane_count: self.lane_count, stage: Stage::Host, sum });
    }

    pub fn handle_message(&mut self, RoundMessage { round, lane_count, stage, sum }: RoundMessage) {
        let (total, message_count) = self.sums.entry((round, stage)).or_insert((RoundResult::EMPTY, 0));
        total.merge(sum);
        *message_count += 1;
        let (sender_count, next_stage) = match stage {
            Stage::Host => {
                ((self.members.len() - self.rank % self.group_count).div_ceil(self.group_count), Stage::Group)
            }
            Stage::Group => (self.group_count, Stage::Result),
            Stage::Result => return,
        };
        if *message_count == sender_count {
            let (sum, _) = self.sums.remove(&(round, stage)).expect("the entry exists");
            self.send_message(RoundMessage { round, lane_count, stage: next_stage, sum });
        }
    }

    /// Sends `message` to this host's recipients in its stage, and splits its batches among them.
    fn send_message(&mut self, mut message: RoundMessage) {
        let (group, router_count) = (self.rank % self.group_count, message.lane_count * self.group_count);
        let ranks = match message.stage {
            Stage::Host => (group..router_count).step_by(self.group_count),
            Stage::Group => (self.rank - group..self.rank - group + self.group_count).step_by(1),
            Stage::Result => (self.rank..self.members.len()).step_by(router_count),
        };
        let batches = mem::take(&mut message.sum.batches);
        let mut messages: BTreeMap<_, _> = ranks.map(|rank| (rank, message.clone())).collect();
        for batch in batches {
            let recipient = self.members.binary_search(&batch.host_index).expect("the recipient is a member");
            let last_router = recipient % router_count;
            let next_rank = match message.stage {
                Stage::Host => last_router - last_router % self.group_count + group,
                Stage::Group => last_router,
                Stage::Result => recipient,
            };
            messages.get_mut(&next_rank).expect("the batch's route passes this host").sum.batches.push(batch);
        }
        for (rank, message) in messages {
            match rank == self.rank {
                true => self.handle_message(message),
                false => self.outbox.push((self.members[rank], message)),
            }
        }
    }

    /// Returns the messages to send, each with the index of its host.
    pub fn take_messages(&mut self) -> Vec<(usize, RoundMessage)> {
        mem::take(&mut self.outbox)
    }

    /// Ends the current round, once its result has arrived. The result holds every batch of the round for this host.
    pub fn take_result(&mut self) -> Option<RoundResult> {
        let (result, _) = self.sums.remove(&(self.round, Stage::Result))?;
        (self.round, self.has_reported) = (self.round + 1, false);
        // A broadcast of one node reaches most hosts, and a busy round follows it. That round gets nearly all lanes.
        let lane_count = result.batch_count / self.group_count;
        self.lane_count = lane_count.clamp(1, self.members.len() / self.group_count);
        Some(result)
    }
}
