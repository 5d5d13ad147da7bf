//! `replay-messages`: the members send again, later, what they have sent and what honest nodes have sent to them.

use super::prelude::*;
use slotsim_types::{Context, Input, Message, NodeId, Output, derive_index};

const SHARE: Key<Share> = Key::new("share", "the share of messages that are replayed. Default: 25%.");
const MAX_DELAY: Key<SlotTime> =
    Key::new("max_delay", "each replay follows after a uniform time up to this one. Default: 300%.");

const DEFAULT_SHARE: Share = Share::from_percent(25);
const DEFAULT_DELAY_SLOTS: Nanos = 3;
/// It bounds the messages that a member holds in memory.
const MAX_DELAY_SLOTS: Nanos = 64;

pub const DEFINITION: Definition = Definition::new(Scope::Coalition, &[&SHARE, &MAX_DELAY]).with_layer::<Replay>();

#[derive(Debug)]
pub struct ReplayMessages {
    coalition: Coalition,
    share: Share,
    max_delay: Nanos,
    seed: u64,
}

impl Fault for ReplayMessages {
    fn resolve_keys(resolver: &Resolver) -> SettingResult<Self> {
        let slot_duration = resolver.config.timing.slot_duration;
        let max_delay = resolver.resolve_optional_delay(&MAX_DELAY)?.unwrap_or(DEFAULT_DELAY_SLOTS * slot_duration);
        check_range(MAX_DELAY.name, Duration(max_delay), Duration(0)..=Duration(MAX_DELAY_SLOTS * slot_duration))?;
        Ok(ReplayMessages {
            coalition: resolver.select_coalition(Trigger::Always)?,
            share: check_range(
                SHARE.name,
                resolver.get_value(&SHARE)?.unwrap_or(DEFAULT_SHARE),
                Share::ZERO..=Share::ONE,
            )?,
            max_delay,
            seed: resolver.seed,
        })
    }

    fn get_coalition(&self) -> Option<&Coalition> {
        Some(&self.coalition)
    }
}

#[derive(Default, Saveable)]
struct Replay {
    message_count: u64,
}

impl Layer for Replay {
    fn handle_input(&mut self, context: &mut Context, inner: &mut InnerNode, input: Input) {
        let Some(attack) = inner.faults.find_fault::<ReplayMessages>() else {
            return inner.handle_input(context, input);
        };
        // Members would replay each other's replays without end.
        if let Input::Message { from, message, .. } = &input
            && !attack.coalition.contains(*from)
        {
            self.replay_message(context, inner, attack, *from, message);
        }
        for output in inner.collect_outputs(context, input) {
            if let Output::Send { to, message } = &output {
                self.replay_message(context, inner, attack, *to, message);
            }
            context.outputs.push(output);
        }
    }
}

impl Replay {
    /// Draws whether and when `message` goes to `peer`, which sent or received it, and to a random node.
    fn replay_message(
        &mut self,
        context: &mut Context,
        inner: &mut InnerNode,
        attack: &ReplayMessages,
        peer: NodeId,
        message: &Message,
    ) {
        self.message_count += 1;
        let (counters, tick) = ([context.node.0.into(), self.message_count], context.config.timing.get_tick());
        let draw_index = |stream, count| derive_index(attack.seed, stream, &counters, count);
        if draw_index("replayed", Share::ONE.0 as usize) as u64 >= attack.share.0 {
            return;
        }
        let release_at = context.now + draw_index("delay", (attack.max_delay / tick) as usize + 1) as Nanos * tick;
        let random_node = NodeId(draw_index("recipient", context.config.get_node_count()) as u32);
        for to in [peer, random_node].into_iter().filter(|&node| !attack.coalition.contains(node)) {
            inner.delayed_outputs.emit_at(context, release_at, Output::Send { to, message: message.clone() });
        }
    }
}
