//! Measures how much later messages reached the node than they would have on hosts without load.

use slotsim_results::Measurement;
use slotsim_types::{Announcement, BlockRef, Message, Nanos, ProtocolTime, Slot};
use std::{collections::BTreeMap, mem};

/// Blocks whose proofs are tracked at once. Proofs of further blocks are not measured.
const MAX_BLOCK_COUNT: usize = 64;

/// When the node handled a message.
#[derive(Clone, Copy)]
pub struct Receipt {
    /// The message's timestamp.
    pub due: ProtocolTime,
    /// The total that hosts added to the message and to those that caused it.
    pub host_delay: Nanos,
}

/// The delays since the previous observation deadline.
#[derive(Default)]
pub struct HostDelays {
    /// Several relays send each proof, and only its first arrival affects a view (O1). These are the earliest actual
    /// arrival, and the earliest one without host delay. They may be of different copies.
    proof_arrivals: BTreeMap<BlockRef, (ProtocolTime, ProtocolTime)>,
    max_payload_delay: Option<Nanos>,
    max_vote_delay: Option<Nanos>,
    latest_deadline: Option<ProtocolTime>,
    has_input_after_deadline: bool,
}

impl HostDelays {
    pub fn record_deadline(&mut self, due: ProtocolTime) {
        self.latest_deadline = Some(due);
    }

    /// Records `message`, which the node handles during `slot`.
    pub fn record_message(&mut self, message: &Message, slot: Slot, receipt: Receipt) {
        use Announcement::*;
        let raise_delay = |max_delay: &mut Option<Nanos>| *max_delay = Some(receipt.host_delay).max(*max_delay);
        match (message, message.get_announcement()) {
            (_, Some(Proof(proof))) => self.record_proof(proof.claim.block, receipt),
            (Message::ProofSuffix(block), _) => self.record_proof(*block, receipt),
            (Message::ProofGossip(gossip), _) => match &gossip.proof {
                Some(proof) => self.record_proof(proof.claim.block, receipt),
                None => return,
            },
            (Message::Gossip(gossip), _) if gossip.is_bulk() => raise_delay(&mut self.max_payload_delay),
            (Message::Shard(shard) | Message::ShardRange(shard), _) if shard.payload.slot >= slot => {
                raise_delay(&mut self.max_payload_delay)
            }
            (_, Some(Block(_) | BlockWithEvidence(..) | PrevoteCertificate(..) | VoteCertificate(..))) => {
                raise_delay(&mut self.max_vote_delay)
            }
            // Their recipient's deadline decides nothing about them.
            (Message::Attestation(_) | Message::Aggregate(_), _) => return raise_delay(&mut self.max_vote_delay),
            _ => return,
        }
        self.has_input_after_deadline |= Some(receipt.due) < self.latest_deadline;
    }

    fn record_proof(&mut self, block: BlockRef, Receipt { due, host_delay }: Receipt) {
        if self.proof_arrivals.len() < MAX_BLOCK_COUNT {
            let (actual, modelled) = self.proof_arrivals.entry(block).or_insert((ProtocolTime::MAX, ProtocolTime::MAX));
            (*actual, *modelled) = (due.min(*actual), due.saturating_sub(host_delay).min(*modelled));
        }
    }

    /// Returns what was recorded since the previous call.
    pub fn take_measurements(&mut self) -> impl Iterator<Item = Measurement> + use<> {
        let taken = mem::replace(self, HostDelays { latest_deadline: self.latest_deadline, ..HostDelays::default() });
        (taken.proof_arrivals.into_values())
            .map(|(actual, modelled)| Measurement::ProofHostDelay(actual.signed_duration_since(modelled)))
            .chain(taken.max_payload_delay.map(Measurement::PayloadHostDelay))
            .chain(taken.max_vote_delay.map(Measurement::VoteHostDelay))
            .chain(taken.has_input_after_deadline.then_some(Measurement::InputAfterDeadline))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_types::{Blob, Fragment, PayloadId};

    fn create_shard(slot: u64) -> Message {
        let payload = PayloadId { slot: Slot(slot), commitment: Default::default(), length: 0 };
        Message::Shard(Fragment { payload, index: 0, data: Blob::default() })
    }

    #[test]
    fn compares_first_actual_arrival_of_a_proof_with_first_modelled_one() {
        let mut delays = HostDelays::default();
        delays.record_proof(BlockRef::default(), Receipt { due: ProtocolTime::from_nanos(100), host_delay: 1 });
        delays.record_proof(BlockRef::default(), Receipt { due: ProtocolTime::from_nanos(140), host_delay: 45 });
        assert_eq!(delays.take_measurements().collect::<Vec<_>>(), [Measurement::ProofHostDelay(5)]);
        assert_eq!(delays.take_measurements().count(), 0);
    }

    #[test]
    fn reports_the_longest_payload_delay_and_an_input_after_a_later_deadline() {
        let mut delays = HostDelays::default();
        delays.record_deadline(ProtocolTime::from_nanos(900));
        for (slot, due, host_delay) in [(5, 900, 7), (5, 950, 3), (4, 800, 99)] {
            delays.record_message(
                &create_shard(slot),
                Slot(5),
                Receipt { due: ProtocolTime::from_nanos(due), host_delay },
            );
        }
        assert_eq!(delays.take_measurements().collect::<Vec<_>>(), [Measurement::PayloadHostDelay(7)]);
        delays.record_message(&create_shard(5), Slot(5), Receipt { due: ProtocolTime::from_nanos(899), host_delay: 1 });
        assert_eq!(delays.take_measurements().last(), Some(Measurement::InputAfterDeadline));
    }
}
