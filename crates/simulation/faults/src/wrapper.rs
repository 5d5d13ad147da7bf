//! Passes the inputs of a node through the layers of its faults. A fault applies while the node's clock is in its slots.

use crate::layer::{InnerNode, Layer};
use crate::proof_assembly::{ProofAssembly, is_proof_part};
use crate::{FaultKind, delay::DelayedOutputs, schedule::SharedFaultSchedule};
use slotsim_types::{
    BlockRef, Context, Input, MessageClasses, Node, NodeTime, Payload, PayloadId, Snapshot, Status, Timer,
};
use std::{ops::Range, sync::Arc};

type NodeFactory = Arc<dyn Fn() -> Box<dyn Node> + Send + Sync>;

pub struct NodeWrapper {
    honest_node: Box<dyn Node>,
    /// A slot in which no layer needs the inputs. Each of them then costs one comparison.
    honest_times: Range<NodeTime>,
    schedule: SharedFaultSchedule,
    /// Boxed, so that the fields above share a cache line.
    state: Box<FaultState>,
}

struct FaultState {
    create_node: NodeFactory,
    /// A twin has only the layers inside that of `fork`, because its outputs pass the member's other layers.
    is_twin: bool,
    genesis: BlockRef,
    /// Sorted by kind.
    layers: Vec<(FaultKind, Box<dyn Layer>)>,
    proof_assembly: ProofAssembly,
    delayed_outputs: DelayedOutputs,
}

impl NodeWrapper {
    pub fn new(
        create_node: NodeFactory,
        schedule: SharedFaultSchedule,
        genesis: BlockRef,
        is_twin: bool,
    ) -> NodeWrapper {
        let honest_node = create_node();
        let (layers, proof_assembly, delayed_outputs) = Default::default();
        let state = Box::new(FaultState { create_node, is_twin, genesis, layers, proof_assembly, delayed_outputs });
        NodeWrapper { honest_node, honest_times: NodeTime::ZERO..NodeTime::ZERO, schedule, state }
    }

    #[inline(never)]
    fn handle_input_with_faults(&mut self, context: &mut Context, input: Input) {
        let (config, slot, schedule) = (context.config, context.get_slot(), self.schedule.load());
        let FaultState { create_node, is_twin, genesis, layers, proof_assembly, delayed_outputs } = &mut *self.state;
        if let Input::Timer(Timer::Fault(timer_id)) = input {
            delayed_outputs.handle_timer(context, timer_id);
        }
        let Some(input) = proof_assembly.assemble_input(input) else { return };
        for kind in schedule.iter_wrapper_kinds(context.node).filter(|&kind| !*is_twin || kind < FaultKind::Fork) {
            if let Some(create_layer) = kind.get_definition().create_layer
                && let Err(index) = layers.binary_search_by_key(&kind, |(kind, _)| *kind)
            {
                layers.insert(index, (kind, create_layer()));
            }
        }
        let faults = &schedule.get_node_faults(slot, context.node);
        let is_member =
            |slot| schedule.get_node_faults(slot, context.node).0.iter().any(|fault| fault.get_coalition().is_some());
        let is_faulty =
            !faults.is_empty() || config.is_builder(context.node) || is_member(slot - 1) || is_member(slot + 1);
        let mut layers = &mut layers[..];
        if !layers.iter().any(|(_, layer)| is_faulty || layer.needs_inputs(context, &schedule)) {
            self.honest_times = config.get_slot_start(slot)..config.get_slot_start(slot + 1);
            layers = &mut [];
        }
        let create_twin = &|| -> Box<dyn Node> {
            Box::new(NodeWrapper::new(create_node.clone(), self.schedule.clone(), *genesis, true))
        };
        let honest_node = &mut *self.honest_node;
        InnerNode { layers, honest_node, schedule: &schedule, faults, delayed_outputs, genesis: *genesis, create_twin }
            .handle_input(context, input);
    }
}

impl Node for NodeWrapper {
    fn handle_input(&mut self, context: &mut Context, input: Input) {
        let is_for_wrapper = matches!(input, Input::Timer(Timer::Fault(_))) || is_proof_part(&input);
        if self.honest_times.contains(&context.now) && !is_for_wrapper {
            self.honest_node.handle_input(context, input)
        } else {
            self.handle_input_with_faults(context, input)
        }
    }

    fn is_timer_obsolete(&self, timer: Timer) -> bool {
        self.honest_node.is_timer_obsolete(timer)
    }

    fn get_silent_classes(&self) -> MessageClasses {
        if self.state.layers.is_empty() { self.honest_node.get_silent_classes() } else { MessageClasses::NONE }
    }

    fn find_payload(&self, id: &PayloadId) -> Option<Payload> {
        self.honest_node.find_payload(id)
    }

    fn get_status(&self) -> Status {
        self.honest_node.get_status()
    }

    fn get_saved_state(&self) -> Option<Snapshot> {
        self.honest_node.get_saved_state()
    }
}
