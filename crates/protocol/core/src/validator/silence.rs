//! The messages to which a validator in its present state does not react ([`slotsim_types::Node::get_silent_classes`]).

use super::Validator;
use slotsim_types::{Context, Message, MessageClasses, NodeId, NodeTime, Output};

impl Validator {
    pub(super) fn find_silent_classes(&self) -> MessageClasses {
        let payloads = &self.follower.payloads;
        // No stripe is silent under `sampling`, where a shard starts requests.
        let stripes = payloads.gossip.get_silent_stripes();
        if stripes == 0
            || self.proposer.is_active()
            || payloads.is_retrieving()
            || self.custody.repair.get_pending_shard_count() > 0
        {
            return MessageClasses::NONE;
        }
        let shards = if self.is_shard_awaited() { MessageClasses::NONE } else { MessageClasses::SHARDS };
        MessageClasses::from_stripes(stripes).union(shards)
    }

    /// Returns whether a part other than the sampler may act on a shard.
    pub(super) fn is_shard_awaited(&self) -> bool {
        self.custody.has_waiting_peers()
            || self.voter.is_waiting()
            || self.proposer.is_active()
            || !self.follower.payloads.results.is_empty()
    }

    /// Handles `message`, and panics if it was declared to be silent and is not. Builds with debug assertions call it.
    pub(super) fn handle_checked_message(
        &mut self,
        context: &mut Context,
        from: NodeId,
        received_at: NodeTime,
        message: Message,
    ) {
        let (classes, output_count) = (self.find_silent_classes(), context.outputs.len());
        let is_silent = classes.intersects(MessageClasses::from_message(&message, context.config));
        self.handle_message(context, from, received_at, message);
        if is_silent {
            for output in &context.outputs[output_count..] {
                assert!(
                    matches!(output, Output::Write(_) | Output::Work(_) | Output::Report(_)),
                    "a silent message led to {output:?}"
                );
            }
            let later_classes = self.find_silent_classes();
            assert_eq!(later_classes.union(classes), later_classes, "a silent message ended the silence of a class");
        }
    }
}
