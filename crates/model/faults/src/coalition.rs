//! Builders and validators that attack together. Each strategy is a kind of fault with `Scope::Coalition`.
//!
//! The members know each other and their plan from the schedule. Everything else they learn from messages.

use crate::delay::DelayedOutputs;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use slotsim_spec::ProposerRules;
use slotsim_types::{Config, Context, Message, NodeId, NodeTime, Output, Slot};
use slotsim_values::selection::NodeSet;

/// The slots, among those of its fault, in which a coalition attacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Trigger {
    Always,
    /// The scheduled proposer of the slot is a member.
    Proposer,
    /// The scheduled proposer of the following slot is a member.
    NextProposer,
}

#[derive(Debug)]
pub struct Coalition {
    pub members: NodeSet,
    pub trigger: Trigger,
}

impl Coalition {
    pub fn contains(&self, node: NodeId) -> bool {
        self.members.contains(node)
    }

    pub fn attacks_slot(&self, config: &Config, slot: Slot) -> bool {
        match self.trigger {
            Trigger::Always => true,
            Trigger::Proposer => self.contains(config.get_scheduled_proposer(slot)),
            Trigger::NextProposer => self.contains(config.get_scheduled_proposer(slot + 1)),
        }
    }

    /// Returns the member that is to build the block of `slot`, if the coalition attacks it. The builders take turns.
    pub fn choose_builder(&self, config: &Config, slot: Slot) -> Option<NodeId> {
        let builders: Vec<_> = config.iter_builders().filter(|&builder| self.contains(builder)).collect();
        Some(builders[(slot.0 as usize).checked_rem(builders.len())?]).filter(|_| self.attacks_slot(config, slot))
    }

    /// Returns the number of validators that are members or `recipients`.
    pub fn count_validators(&self, config: &Config, recipients: &NodeSet) -> usize {
        config.iter_validators().filter(|&node| self.contains(node) || recipients.contains(node)).count()
    }

    /// Sends `message` directly to the other members and to `recipients`.
    pub fn share_message(&self, context: &mut Context, recipients: &NodeSet, message: &Message) {
        let sender = context.node;
        let other_recipients = recipients.iter().filter(|&node| !self.contains(node));
        for to in other_recipients.chain(self.members.iter()).filter(|&node| node != sender) {
            context.send(to, message.clone());
        }
    }

    /// Emits `output`, but holds a message to anyone except the members and `recipients` until `release_at`, or drops it.
    pub fn withhold_output(
        &self,
        context: &mut Context,
        delayed_outputs: &mut DelayedOutputs,
        (recipients, release_at): (&NodeSet, Option<NodeTime>),
        output: Output,
    ) {
        // An honest recipient would relay the message to its whole group.
        let is_permitted = |to, message: &Message| {
            self.contains(to) || (recipients.contains(to) && !matches!(message, Message::Relay { .. }))
        };
        match output {
            Output::Send { to, ref message } if !is_permitted(to, message) => {
                if let Some(release_at) = release_at {
                    delayed_outputs.emit_at(context, release_at, output);
                }
            }
            output => context.outputs.push(output),
        }
    }
}
