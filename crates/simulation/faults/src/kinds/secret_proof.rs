//! `secret-proof`: a builder shows its proof only to its coalition, whose next proposer then carries that proof.

use super::prelude::*;
use crate::builder::get_published_proof_slot;
use slotsim_types::{Announcement, Config, Context, Event, Input, Message, NodeId, Output, Slot, View};

pub const DEFINITION: Definition = Definition::new(Scope::Coalition, &[]).with_layer::<ProofFilter>();

#[derive(Debug)]
pub struct SecretProof(Coalition);

impl Fault for SecretProof {
    fn resolve_keys(resolver: &Resolver) -> SettingResult<Self> {
        resolver.require_builders()?;
        resolver.select_coalition(Trigger::NextProposer).map(SecretProof)
    }

    fn get_coalition(&self) -> Option<&Coalition> {
        Some(&self.0)
    }

    fn choose_winner(&self, config: &Config, slot: Slot) -> Option<NodeId> {
        self.0.choose_builder(config, slot)
    }

    fn find_attack_target(&self, block: &AttackedBlock) -> Option<AttackTarget> {
        Some(match self.0.contains(block.builder) {
            true => AttackTarget::SecretProof { max_count: self.0.count_validators(block.config, &NodeSet::default()) },
            false => AttackTarget::Auction { has_won: false },
        })
    }
}

#[derive(Default)]
struct ProofFilter {
    /// The slot of the latest proof that the coalition has shared.
    secret_slot: Option<Slot>,
}

impl Layer for ProofFilter {
    fn handle_input(&mut self, context: &mut Context, inner: &mut InnerNode, mut input: Input) {
        if let Input::Message { message, .. } = &mut input {
            if let Message::SecretProof(proof) = message {
                self.secret_slot = self.secret_slot.max(Some(proof.claim.block.slot));
                *message = Message::Announcement(Announcement::Proof(proof.clone()));
            } else if self.favours_noop(message) {
                return;
            }
        }
        for output in inner.collect_outputs(context, input) {
            match &output {
                Output::Report(Event::ProofPublished(proof))
                    if let Some(attack) = inner.find_attack::<SecretProof>(context, proof.claim.block.slot) =>
                {
                    self.secret_slot = Some(proof.claim.block.slot);
                    attack.0.share_message(context, &NodeSet::default(), &Message::SecretProof(proof.clone()));
                }
                Output::Send { message, .. } if self.reveals_proof(context, message) => continue,
                _ => {}
            }
            context.outputs.push(output);
        }
    }
}

impl ProofFilter {
    /// The secret ends with its slot, because validators prevote the successor only if they have the proof (V6).
    fn reveals_proof(&self, context: &Context, message: &Message) -> bool {
        self.secret_slot >= Some(context.get_slot()) && get_published_proof_slot(message) == self.secret_slot
    }

    /// Returns whether `message` would make the honest part of the next proposer choose `noop`.
    fn favours_noop(&self, message: &Message) -> bool {
        let (slot, block, view) = match message {
            Message::Bid(bid) => (bid.header.slot - 1, bid.header.get_parent(), Some(bid.header.get_claimed_view())),
            Message::Aggregate(part) => (part.statement.slot, part.statement.block, part.statement.kind.get_view()),
            _ => return false,
        };
        Some(slot) == self.secret_slot && block.slot == slot && view == Some(View::Late)
    }
}
