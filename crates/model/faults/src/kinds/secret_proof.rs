//! `secret-proof`: a builder shows its proof only to its coalition, whose next proposer then carries that proof.

use super::prelude::*;
use crate::publication::get_published_proof_slot;
use slotsim_types::{Announcement, Context, Event, Input, Message, Output, View};

pub const DEFINITION: Definition = Definition::new(Scope::Coalition, &[]).with_layer::<ProofFilter>();

#[derive(Debug)]
pub struct SecretProof(pub Coalition);

impl Fault for SecretProof {
    fn resolve_keys(resolver: &Resolver) -> SettingResult<Self> {
        resolver.require_builders()?;
        resolver.select_coalition(Trigger::NextProposer).map(SecretProof)
    }

    fn get_coalition(&self) -> Option<&Coalition> {
        Some(&self.0)
    }

    fn outbids_others(&self) -> bool {
        true
    }
}

#[derive(Default, Saveable)]
struct ProofFilter {
    /// The slot of the latest proof that the coalition has shared.
    secret_slot: Option<Slot>,
}

impl Layer for ProofFilter {
    fn handle_input(&mut self, context: &mut Context, inner: &mut InnerNode, input: Input) {
        let plan = inner.plan;
        if let Input::Message { from, message, .. } = &input {
            if let Some(slot) = get_published_proof_slot(message)
                && context.config.is_builder(*from)
                && plan.find_attack::<SecretProof>(context, slot).is_some_and(|attack| attack.0.contains(*from))
            {
                self.secret_slot = self.secret_slot.max(Some(slot));
            } else if self.favours_noop(message) {
                return;
            }
        }
        for output in inner.collect_outputs(context, input) {
            match &output {
                Output::Report(Event::ProofPublished(proof))
                    if let Some(attack) = plan.find_attack::<SecretProof>(context, proof.claim.block.slot) =>
                {
                    self.secret_slot = Some(proof.claim.block.slot);
                    let message = Message::Announcement(Announcement::Proof(proof.clone()));
                    attack.0.share_message(context, &NodeSet::default(), &message);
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
