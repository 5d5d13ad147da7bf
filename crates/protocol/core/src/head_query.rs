//! R3: asks the validators for their heads after a restart. Unlike r, those bound what the node has reported whatever
//! its clock reads, and however long other messages were delayed.

use slotsim_spec::{blocks, draws, recovery};
use slotsim_state::Saveable;
use slotsim_types::{Aggregate, Bitmap, Config, Context, Message, NodeId, NodeTime, Slot, Stake, StatementKind};

#[derive(Saveable)]
pub struct HeadQuery {
    /// The clock at this start. It tells the responses from those to an earlier start.
    started_at: NodeTime,
    sample_size: usize,
    /// It equals `sample_size` if the stakes are equal.
    sample_stake: Stake,
    responders: Bitmap,
    response_stake: Stake,
    highest_head_slot: Slot,
}

/// With unequal stakes, the sample has every validator.
fn get_sample_stake(config: &Config, sample_size: usize) -> Stake {
    sample_size as Stake * config.get_total_stake() / Stake::from(config.validator_count)
}

impl HeadQuery {
    pub fn new(context: &Context) -> HeadQuery {
        let sample_size = recovery::get_head_sample_size(context.config);
        HeadQuery {
            started_at: context.now,
            sample_size,
            sample_stake: get_sample_stake(context.config, sample_size),
            response_stake: 0,
            responders: Bitmap::default(),
            highest_head_slot: Slot::GENESIS,
        }
    }

    fn iter_sample(&self, context: &Context) -> impl Iterator<Item = NodeId> + use<> {
        draws::iter_head_sources(context.config, context.node).take(self.sample_size)
    }

    fn is_in_sample(&self, context: &Context, node: NodeId) -> bool {
        let is_complete = self.sample_size == context.config.validator_count as usize;
        context.config.is_validator(node) && (is_complete || self.iter_sample(context).any(|peer| peer == node))
    }

    fn has_enough_responses(&self) -> bool {
        recovery::has_enough_heads(self.sample_stake, self.response_stake)
    }

    pub fn confirms_tip(&self, visible_tip_slot: Slot) -> bool {
        recovery::confirms_tip(self.sample_stake, self.response_stake, self.highest_head_slot, visible_tip_slot)
    }

    /// Asks the validators of the sample that have not responded. `is_quorum_up` first enlarges the sample, of which
    /// more than a third may be down.
    pub fn send_requests(&mut self, context: &mut Context, is_quorum_up: bool) {
        if self.has_enough_responses() {
            return;
        }
        if is_quorum_up {
            self.sample_size = (4 * self.sample_size).min(context.config.validator_count as usize);
            self.sample_stake = get_sample_stake(context.config, self.sample_size);
        }
        for peer in self.iter_sample(context).filter(|&peer| !self.responders.contains(peer)) {
            context.send(peer, Message::HeadRequest { started_at: self.started_at });
        }
    }

    /// Ignores responses beyond the required number, so that a slow node does not follow a moving bound.
    pub fn add_response(&mut self, context: &mut Context, from: NodeId, started_at: NodeTime, certificate: &Aggregate) {
        if started_at != self.started_at || self.has_enough_responses() || !self.is_in_sample(context, from) {
            return;
        }
        let head_slot = certificate.statement.block.slot;
        if head_slot > self.highest_head_slot {
            if certificate.statement.kind != StatementKind::Prevote
                || blocks::validate_certificate(context, certificate, None).is_err()
            {
                return;
            }
            self.highest_head_slot = head_slot;
        }
        if self.responders.insert(from) {
            self.response_stake += context.config.get_stake(from);
        }
    }
}
