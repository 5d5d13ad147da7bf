//! A5: a builder sends validators their shards of another builder's payload, as soon as it holds that payload.

use crate::follower::Follower;
use slotsim_spec::ProposerRules;
use slotsim_state::Saveable;
use slotsim_types::{Bitmap, Context, Message, NodeId, PayloadId};

#[derive(Saveable)]
struct ShardRequests {
    payload: PayloadId,
    waiting_validators: Bitmap,
    /// The validators that were served since the last deadline. One copy a slot bounds what a faulty requester causes.
    served_validators: Bitmap,
}

#[derive(Default, Saveable)]
pub struct ShardSupply {
    requests: Vec<ShardRequests>,
}

impl ShardSupply {
    /// Accepts the request if `from` asks for its own shard, or is a candidate of the current or the next slot.
    pub fn add_request(
        &mut self,
        context: &Context,
        follower: &Follower,
        from: NodeId,
        payload: PayloadId,
        validators: &Bitmap,
    ) {
        let (config, slot) = (context.config, context.get_slot());
        let is_authorized = validators.iter().eq([from])
            || [slot, slot + 1].into_iter().any(|slot| config.is_proposer_candidate(slot, from));
        if !is_authorized
            || !validators.is_within(config.validator_count)
            || follower.chain.tree.find_payload_entry(&payload).is_none()
        {
            return;
        }
        let index = self.requests.iter().position(|requests| requests.payload == payload).unwrap_or_else(|| {
            let (waiting_validators, served_validators) = Default::default();
            self.requests.push(ShardRequests { payload, waiting_validators, served_validators });
            self.requests.len() - 1
        });
        self.requests[index].waiting_validators.union_with(validators);
    }

    pub fn advance(&mut self, context: &mut Context, follower: &mut Follower) {
        let head_slot = follower.chain.tree.get_head().reference.slot;
        self.requests.retain(|requests| requests.payload.slot >= head_slot);
        for requests in &mut self.requests {
            for validator in requests.waiting_validators.subtract(&requests.served_validators).iter() {
                let Some(shard) = follower.payloads.derive_shard(context, &requests.payload, validator) else { break };
                context.send(validator, Message::Shard(shard));
                requests.served_validators.insert(validator);
            }
        }
    }

    pub fn handle_deadline(&mut self) {
        for requests in &mut self.requests {
            let served_validators = std::mem::take(&mut requests.served_validators);
            requests.waiting_validators = requests.waiting_validators.subtract(&served_validators);
        }
    }
}
