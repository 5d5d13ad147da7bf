//! Measures the round trips to the other voters with OmniPaxos' heartbeats.

use std::collections::{BTreeMap, VecDeque};

use omnipaxos::messages::Message;
use omnipaxos::messages::ballot_leader_election::{BLEMessage, HeartbeatMsg};

use crate::entry::Entry;

/// A reply to an earlier heartbeat round is ignored.
const MAX_ROUND_COUNT: usize = 16;

#[derive(Default)]
pub(crate) struct RoundTripMeter {
    /// The latest heartbeat rounds, each with the tick of its requests.
    rounds: VecDeque<(u32, u64)>,
    /// The ticks of the last two round trips to each voter.
    samples: BTreeMap<u64, [u64; 2]>,
}

impl RoundTripMeter {
    /// Takes each message that is sent or received.
    pub fn record_message(&mut self, message: &Message<Entry>, is_received: bool, tick: u64) {
        let Message::BLE(BLEMessage { from, msg, .. }) = message else { return };
        let last_round = self.rounds.front().map(|&(round, _)| round);
        match msg {
            HeartbeatMsg::Request(request) if !is_received && Some(request.round) != last_round => {
                self.rounds.push_front((request.round, tick));
                self.rounds.truncate(MAX_ROUND_COUNT);
            }
            HeartbeatMsg::Reply(reply) if is_received => {
                if let Some((_, sent_at)) = self.rounds.iter().find(|(round, _)| *round == reply.round) {
                    let samples = self.samples.entry(*from).or_default();
                    *samples = [samples[1], tick - sent_at];
                }
            }
            _ => {}
        }
    }

    /// Returns the ticks of the round trip to the slowest voter. One late reply does not count.
    pub fn get_tick_count(&self) -> u64 {
        self.samples.values().map(|&[previous, last]| previous.min(last)).max().unwrap_or(0)
    }
}
