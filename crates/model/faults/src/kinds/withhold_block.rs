//! `withhold-block`: a proposer shows its block only to its coalition, which prevotes and proves it in private.

use super::prelude::*;
use crate::Withholding;
use crate::publication::{get_published_payload, get_published_proof_slot};
use slotsim_types::{Announcement, Context, Event, Input, Message, Output};

const RELEASE_AT: Key<SlotTime> =
    Key::new("release_at", "when the rest get the block, from the start of its slot. Default: 100%.");
const RECIPIENTS: Key<Recipients> =
    Key::new("recipients", "further validators that get the block at once. Default: none.");

pub const DEFINITION: Definition =
    Definition::new(Scope::Coalition, &[&RELEASE_AT, &RECIPIENTS]).with_layer::<BlockFilter>();

#[derive(Debug)]
pub struct WithholdBlock {
    pub coalition: Coalition,
    pub withholding: Withholding,
}

impl Fault for WithholdBlock {
    fn resolve_keys(resolver: &Resolver) -> SettingResult<Self> {
        let release_at = resolver.resolve_optional_delay(&RELEASE_AT)?.or(Some(resolver.config.timing.slot_duration));
        let withholding = Withholding { release_at, recipients: resolver.select_recipients(&RECIPIENTS, Share::ZERO)? };
        Ok(WithholdBlock { coalition: resolver.select_coalition(Trigger::Proposer)?, withholding })
    }

    fn get_coalition(&self) -> Option<&Coalition> {
        Some(&self.coalition)
    }

    fn outbids_others(&self) -> bool {
        true
    }
}

#[derive(Default, Saveable)]
struct BlockFilter;

impl Layer for BlockFilter {
    fn handle_input(&mut self, context: &mut Context, inner: &mut InnerNode, input: Input) {
        let plan = inner.plan;
        for output in inner.collect_outputs(context, input) {
            let find_attack = |slot| Some((slot, plan.find_attack::<WithholdBlock>(context, slot)?));
            let Some((slot, attack)) = find_revealed_slot(&output).and_then(find_attack) else {
                context.outputs.push(output);
                continue;
            };
            let WithholdBlock { coalition, withholding } = attack;
            // Relays outside the coalition do not get the block, so they cannot pass it to the members.
            if let Output::Report(Event::Proposed(block)) = &output {
                let message = Message::Announcement(Announcement::Block(block.clone()));
                coalition.share_message(context, &withholding.recipients, &message);
            }
            let release_at =
                withholding.release_at.map(|offset| context.config.get_slot_start(slot).saturating_add(offset));
            coalition.withhold_output(context, inner.delayed_outputs, (&withholding.recipients, release_at), output);
        }
    }
}

/// Returns the slot of the block, payload or proof in `output`.
fn find_revealed_slot(output: &Output) -> Option<Slot> {
    match output {
        Output::Report(Event::Proposed(block)) => Some(block.slot),
        Output::Send { message, .. } => (message.get_announcement().and_then(Announcement::get_block))
            .map(|block| block.slot)
            .or_else(|| get_published_payload(message).map(|payload| payload.slot))
            .or_else(|| get_published_proof_slot(message)),
        _ => None,
    }
}
