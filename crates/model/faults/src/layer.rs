//! The parts of a node's wrapper. Each carries out one kind of fault.

use crate::delay::DelayedOutputs;
use crate::fault::{ActiveFaults, Fault};
use slotsim_state::{Saveable, Saver};
use slotsim_types::{Announcement, BlockRef, Context, Input, Message, Node, NodeConstructor, Output, Slot, Timer};
use std::any::Any;

/// The state of one kind of fault on one node. A kind that is registered later wraps the earlier ones.
pub trait Layer: SaveableLayer + Send {
    /// Handles `input`, usually by passing it to `inner` and changing the outputs. It is called while the node's clock is in a
    /// slot of the fault, or in an adjacent one if the kind sets `reads_adjacent_slots`.
    fn handle_input(&mut self, context: &mut Context, inner: &mut InnerNode, input: Input);
}

pub trait SaveableLayer {
    fn save_layer(&self, saver: &mut Saver);
}

impl<L: Saveable> SaveableLayer for L {
    fn save_layer(&self, saver: &mut Saver) {
        saver.save_value(self);
    }
}

/// Creates a further instance of a node with its other faults, before its start. Loading a node takes it from the environment.
#[derive(Clone)]
pub struct TwinFactory(pub(crate) NodeConstructor);

/// What a layer knows of the slots around the one that the node's clock shows.
#[derive(Default)]
pub struct SlotPlan {
    /// The node's faults in the previous, the current and the next slot.
    pub(crate) faults: [ActiveFaults; 3],
    /// The group of each node, if the current slot starts during a partition.
    pub node_groups: Option<std::sync::Arc<[u8]>>,
}

impl SlotPlan {
    /// Returns the strategy of type `F` with which this node's coalition attacks `slot`, if that is one of the three slots.
    pub fn find_attack<F: Fault>(&self, context: &Context, slot: Slot) -> Option<&F> {
        let faults =
            self.faults.get(slot.0.checked_add(1)?.checked_sub(context.get_slot().0)? as usize)?.0.iter().rev();
        let mut attacks =
            faults.filter(|it| it.get_coalition().is_some_and(|it| it.attacks_slot(context.config, slot)));
        attacks.find_map(|fault| (&**fault as &dyn Any).downcast_ref())
    }
}

/// The honest node with the layers inside the current one.
pub struct InnerNode<'a, 'b> {
    pub(crate) layers: &'a mut [&'b mut dyn Layer],
    pub(crate) honest_node: &'a mut dyn Node,
    /// The node's faults in the slot that its clock shows.
    pub faults: &'a ActiveFaults,
    /// What it releases passes no further layer.
    pub delayed_outputs: &'a mut DelayedOutputs,
    pub genesis: BlockRef,
    pub plan: &'a SlotPlan,
    pub create_twin: &'a dyn Fn() -> Box<dyn Node>,
}

impl InnerNode<'_, '_> {
    pub fn handle_input(&mut self, context: &mut Context, input: Input) {
        match self.layers.split_last_mut() {
            Some((layer, layers)) => {
                let (honest_node, delayed_outputs) = (&mut *self.honest_node, &mut *self.delayed_outputs);
                layer.handle_input(context, &mut InnerNode { layers, honest_node, delayed_outputs, ..*self }, input)
            }
            // A builder has another wrapper inside, with timers of its own.
            None if matches!(input, Input::Timer(Timer::Fault(_))) && context.config.is_validator(context.node) => {}
            None => self.honest_node.handle_input(context, input),
        }
    }

    /// Handles `input`, and returns the outputs instead of emitting them.
    pub fn collect_outputs(&mut self, context: &mut Context, input: Input) -> Vec<Output> {
        let start = context.outputs.len();
        self.handle_input(context, input);
        context.outputs.split_off(start)
    }

    /// Like [`Self::collect_outputs`], but a deadline always yields an observation, which O5 could omit.
    pub fn collect_outputs_with_observation(&mut self, context: &mut Context, input: Input) -> Vec<Output> {
        let start = context.outputs.len();
        if let Input::Timer(Timer::Deadline(slot)) = input {
            let (from, received_at) = (context.config.get_builder_id(0), context.now);
            let message = Message::Announcement(Announcement::ObservationRequest(slot));
            self.handle_input(context, Input::Message { from, received_at, message });
        }
        self.handle_input(context, input);
        context.outputs.split_off(start)
    }
}
