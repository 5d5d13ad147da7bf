//! The parts of a node's wrapper. Each carries out one kind of fault.

use crate::{ActiveFaults, FaultKind, delay::DelayedOutputs, fault::Fault, schedule::FaultSchedule};
use slotsim_types::{BlockRef, Context, Input, Node, Output, Slot, Timer};
use std::{any::Any, sync::Arc};

/// The state of one kind of fault on one node. A kind that is registered later wraps the earlier ones.
pub trait Layer: Send {
    /// Handles `input`, usually by passing it to `inner` and changing the outputs. It is called for every input of a
    /// builder, and of a validator during any of its faults, so it must check that its own fault applies. A
    /// member of a coalition also gets the inputs of the slot before and the slot after.
    fn handle_input(&mut self, context: &mut Context, inner: &mut InnerNode, input: Input);

    /// Returns whether the layer needs the inputs of the current slot even if the validator has no fault in it.
    fn needs_inputs(&self, _context: &Context, _schedule: &FaultSchedule) -> bool {
        false
    }
}

/// The honest node with the layers inside the current one.
pub struct InnerNode<'a> {
    pub(crate) layers: &'a mut [(FaultKind, Box<dyn Layer>)],
    pub(crate) honest_node: &'a mut dyn Node,
    pub schedule: &'a FaultSchedule,
    /// The node's faults in the slot that its clock shows.
    pub faults: &'a ActiveFaults,
    /// What it releases passes no further layer.
    pub delayed_outputs: &'a mut DelayedOutputs,
    pub genesis: BlockRef,
    /// Returns a further instance of this node with its other faults, before its start.
    pub create_twin: &'a dyn Fn() -> Box<dyn Node>,
}

impl InnerNode<'_> {
    pub fn handle_input(&mut self, context: &mut Context, input: Input) {
        match self.layers.split_last_mut() {
            Some(((_, layer), layers)) => {
                let (honest_node, delayed_outputs) = (&mut *self.honest_node, &mut *self.delayed_outputs);
                layer.handle_input(context, &mut InnerNode { layers, honest_node, delayed_outputs, ..*self }, input)
            }
            // A builder has another wrapper inside, with timers of its own.
            None if matches!(input, Input::Timer(Timer::Fault(_))) && context.config.is_validator(context.node) => {}
            None => self.honest_node.handle_input(context, input),
        }
    }

    /// Returns the strategy of type `F` with which this node's coalition attacks `slot`, if that is the previous, the
    /// current or the next slot.
    pub fn find_attack<F: Fault>(&self, context: &Context, slot: Slot) -> Option<Arc<F>> {
        if slot.0.abs_diff(context.get_slot().0) > 1 {
            return None;
        }
        let faults = self.schedule.get_node_faults(slot, context.node).0.into_iter().rev();
        let mut strategies = faults.filter_map(|fault| (fault as Arc<dyn Any + Send + Sync>).downcast::<F>().ok());
        strategies.find(|strategy| strategy.acts_in(context.config, slot))
    }

    /// Handles `input`, and returns the outputs instead of emitting them.
    pub fn collect_outputs(&mut self, context: &mut Context, input: Input) -> Vec<Output> {
        let start = context.outputs.len();
        self.handle_input(context, input);
        context.outputs.split_off(start)
    }
}
