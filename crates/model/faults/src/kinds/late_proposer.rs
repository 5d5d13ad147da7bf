//! `late-proposer`: the proposer sends its block late. A slow link could do the same, so it does not count as Byzantine.

use super::prelude::*;
use slotsim_types::{Announcement, Context, Event, Input, Output, Timer};

const AMOUNT: Key<Amount> = Key::new("amount", "when the block is sent, from the start of the slot.");

pub const DEFINITION: Definition = Definition {
    is_byzantine: false,
    impairs_communication: true,
    ..Definition::new(Scope::Validator, &[&AMOUNT]).with_layer::<ProposalDelay>()
};

#[derive(Debug)]
pub struct LateProposer {
    send_at: Nanos,
}

impl Fault for LateProposer {
    fn resolve_keys(resolver: &Resolver) -> SettingResult<Self> {
        let (send_at, slot_duration) = (resolver.resolve_time_amount(&AMOUNT)?, resolver.config.timing.slot_duration);
        check_range(AMOUNT.name, Duration(send_at), Duration(0)..=Duration(slot_duration))?;
        Ok(LateProposer { send_at })
    }
}

#[derive(Default, Saveable)]
struct ProposalDelay {
    /// The slot of the latest block that was held, and when it is sent.
    held_block: Option<(Slot, NodeTime)>,
}

impl Layer for ProposalDelay {
    fn handle_input(&mut self, context: &mut Context, inner: &mut InnerNode, input: Input) {
        let Some(LateProposer { send_at }) = inner.faults.find_fault() else {
            return inner.handle_input(context, input);
        };
        let mut timer_delay = 0;
        for mut output in inner.collect_outputs(context, input) {
            let block = match &mut output {
                Output::Report(Event::Proposed(block)) => {
                    let release_at = context.config.get_slot_start(block.slot) + *send_at;
                    self.held_block = Some((block.slot, release_at));
                    timer_delay = (release_at - context.now).max(0);
                    Some(&*block)
                }
                Output::Send { message, .. } => message.get_announcement().and_then(Announcement::get_block),
                // Otherwise the proposer would retry through other relays before it has sent anything.
                Output::SetTimer { at, timer: Timer::Broadcast(_) } => {
                    *at += timer_delay;
                    None
                }
                _ => None,
            };
            match self.held_block.filter(|(slot, _)| block.is_some_and(|block| block.slot == *slot)) {
                Some((_, release_at)) => inner.delayed_outputs.emit_at(context, release_at, output),
                None => context.outputs.push(output),
            }
        }
    }
}
