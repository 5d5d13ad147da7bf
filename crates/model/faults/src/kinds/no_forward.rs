//! `no-forward`: the validator signs and serves as usual, but passes on nothing that it receives. Links that lose those messages
//! would do the same, so it does not count as Byzantine.

use super::prelude::*;
use slotsim_spec::ProposerRules;
use slotsim_types::{Context, Input, Message, Output};

pub const DEFINITION: Definition = Definition {
    is_byzantine: false,
    impairs_communication: true,
    ..Definition::new(Scope::Validator, &[]).with_layer::<ForwardFilter>()
};

#[derive(Debug)]
pub struct NoForward;

impl Fault for NoForward {
    fn resolve_keys(_: &Resolver) -> SettingResult<Self> {
        Ok(NoForward)
    }
}

#[derive(Default, Saveable)]
struct ForwardFilter;

impl Layer for ForwardFilter {
    fn handle_input(&mut self, context: &mut Context, inner: &mut InnerNode, input: Input) {
        let (node, slot) = (context.node, context.get_slot());
        let is_relayed =
            matches!(input, Input::Message { message: Message::Relay { .. } | Message::ShardRange(_), .. });
        // A proposer sends the proof that its own block needs.
        let is_candidate = || [slot, slot + 1].into_iter().any(|slot| context.config.is_proposer_candidate(slot, node));
        let is_forward = |message: &Message| {
            message.is_gossip_chunk()
                || (is_relayed && matches!(message, Message::Announcement(_) | Message::Shard(_)))
                || (message.get_proof().is_some() && !is_candidate())
        };
        let mut outputs = inner.collect_outputs(&mut Context { outputs: context.outputs, ..*context }, input);
        outputs.retain(|output| !matches!(output, Output::Send { to, message } if *to != node && is_forward(message)));
        context.outputs.append(&mut outputs);
    }
}
