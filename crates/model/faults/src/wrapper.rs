//! Passes the inputs of a node through the layers of its faults. A fault applies while the node's clock is in its slots.

use crate::layer::{InnerNode, Layer, SlotPlan, TwinFactory};
use crate::proof_assembly::{ProofAssembly, is_proof_part};
use crate::schedule::SharedFaultSchedule;
use crate::{FaultKind, builder::BuilderWrapper, definition::LayerType, delay::DelayedOutputs};
use slotsim_state::{LoadResult, Loader, Saveable, Saver, Section};
use slotsim_types::{
    BlockRef, Context, Input, Node, NodeConstructor, NodeId, NodeTime, Payload, PayloadId, SavedNode, Snapshot, Status,
    Timer, Workload,
};
use std::{collections::BTreeMap, ops::Range, sync::Arc};

/// Creates nodes that are honest except where `schedule`, now or after a later command, has a fault for their wrapper, or
/// where `workload` gives them an option.
#[derive(Clone)]
pub struct NodeFactory {
    pub create_honest_node: NodeConstructor,
    pub schedule: SharedFaultSchedule,
    pub workload: Arc<dyn Workload>,
    pub genesis: BlockRef,
}

impl NodeFactory {
    pub fn create_node(&self, node: NodeId) -> Box<dyn Node> {
        self.wrap_node(node, false)
    }

    pub fn into_twin_factory(self) -> TwinFactory {
        TwinFactory(Arc::new(move |node| self.wrap_node(node, true)))
    }

    fn wrap_node(&self, node: NodeId, is_twin: bool) -> Box<dyn Node> {
        let mut honest_node = (self.create_honest_node)(node);
        if self.schedule.load().get_config().is_builder(node) {
            honest_node =
                Box::new(BuilderWrapper::new(honest_node, self.schedule.clone(), self.workload.clone(), is_twin));
        }
        let (slot_faults, state) = Default::default();
        let details = Box::new(WrapperDetails { factory: self.clone(), is_twin, slot_faults, state });
        Box::new(NodeWrapper { honest_node, honest_times: NodeTime::ZERO..NodeTime::ZERO, details })
    }
}

struct NodeWrapper {
    honest_node: Box<dyn Node>,
    /// A slot in which no layer needs the inputs. Each of them then costs one comparison.
    honest_times: Range<NodeTime>,
    /// Boxed, so that the fields above share a cache line.
    details: Box<WrapperDetails>,
}

struct WrapperDetails {
    factory: NodeFactory,
    /// A twin has only the layers inside that of `fork`, because its outputs pass the member's other layers.
    is_twin: bool,
    slot_faults: SlotFaults,
    state: FaultState,
}

/// What the schedule says about the node during `times`.
#[derive(Default)]
struct SlotFaults {
    times: Range<NodeTime>,
    /// Set only if `layer_kinds` is not empty.
    plan: SlotPlan,
    layer_kinds: Vec<FaultKind>,
}

#[derive(Default, Saveable)]
struct FaultState {
    layers: Layers,
    proof_assembly: ProofAssembly,
    delayed_outputs: DelayedOutputs,
}

/// The layers that the node has needed so far.
#[derive(Default)]
struct Layers(BTreeMap<FaultKind, Box<dyn Layer>>);

fn get_layer_type(kind: FaultKind) -> LayerType {
    kind.get_definition().layer.expect("the schedule lists only kinds with a layer")
}

impl Saveable for Layers {
    fn save_state(&self, saver: &mut Saver) {
        saver.save_value(&Vec::from_iter(self.0.keys().copied()));
        self.0.values().for_each(|layer| (**layer).save_layer(saver));
    }

    fn load_state(loader: &mut Loader) -> LoadResult<Self> {
        let kinds = loader.load_value::<Vec<FaultKind>>()?.into_iter();
        kinds.map(|kind| Ok((kind, (get_layer_type(kind).load_layer)(loader)?))).collect::<LoadResult<_>>().map(Layers)
    }
}

impl NodeWrapper {
    #[inline(never)]
    fn handle_input_with_faults(&mut self, context: &mut Context, input: Input) {
        let WrapperDetails { factory, is_twin, slot_faults, state } = &mut *self.details;
        let FaultState { layers, proof_assembly, delayed_outputs } = state;
        if let Input::Timer(Timer::Fault(timer_id)) = input {
            delayed_outputs.handle_timer(context, timer_id);
        }
        let Some(input) = proof_assembly.assemble_input(input) else { return };
        if !slot_faults.times.contains(&context.now) {
            let (config, slot, schedule) = (context.config, context.get_slot(), factory.schedule.load());
            let (mut layer_kinds, mut plan) = (schedule.list_layer_kinds(slot, context.node), SlotPlan::default());
            layer_kinds.retain(|&kind| !*is_twin || kind < FaultKind::Fork);
            if !layer_kinds.is_empty() {
                plan.faults = [slot - 1, slot, slot + 1].map(|slot| schedule.get_node_faults(slot, context.node));
            }
            if layer_kinds.contains(&FaultKind::Fork) {
                plan.node_groups = schedule.find_partition_groups(slot);
            }
            let times = config.get_slot_start(slot)..config.get_slot_start(slot + 1);
            *slot_faults = SlotFaults { times, plan, layer_kinds };
            for &kind in &slot_faults.layer_kinds {
                layers.0.entry(kind).or_insert_with(get_layer_type(kind).create_layer);
            }
            self.honest_times = if slot_faults.layer_kinds.is_empty() {
                slot_faults.times.clone()
            } else {
                NodeTime::ZERO..NodeTime::ZERO
            };
        }
        let active_layers = layers.0.iter_mut().filter(|(kind, _)| slot_faults.layer_kinds.contains(kind));
        let layers = &mut Vec::from_iter(active_layers.map(|(_, layer)| &mut **layer as &mut dyn Layer));
        let (honest_node, plan, node) = (&mut *self.honest_node, &slot_faults.plan, context.node);
        let (faults, create_twin) = (&plan.faults[1], &|| factory.wrap_node(node, true));
        InnerNode { layers, honest_node, faults, delayed_outputs, genesis: factory.genesis, plan, create_twin }
            .handle_input(context, input);
    }
}

impl Node for NodeWrapper {
    fn handle_input(&mut self, context: &mut Context, input: Input) {
        let is_for_wrapper = matches!(input, Input::Timer(Timer::Fault(_))) || is_proof_part(&input);
        // A layer may act at whichever input comes first, and clients' transfers must change no row.
        let is_outside_model = matches!(input, Input::TransfersLogged(_));
        if (self.honest_times.contains(&context.now) && !is_for_wrapper) || is_outside_model {
            self.honest_node.handle_input(context, input)
        } else {
            self.handle_input_with_faults(context, input)
        }
    }

    fn is_timer_obsolete(&self, timer: Timer) -> bool {
        self.honest_node.is_timer_obsolete(timer)
    }

    fn find_payload(&self, id: &PayloadId) -> Option<Payload> {
        self.honest_node.find_payload(id)
    }

    fn save_node(&self, saver: &mut Saver) -> SavedNode {
        let saved = self.honest_node.save_node(saver);
        let fault_state = saver.create_section_with(|saver| {
            saver.save_value(&self.details.state);
            saver.save_value(&saved.fault_state);
        });
        SavedNode { fault_state: Some(fault_state), ..saved }
    }

    fn restore_node(&mut self, loader: &mut Loader, saved: &SavedNode) -> LoadResult<()> {
        let mut fault_state: Option<Section> = None;
        if let Some(section) = &saved.fault_state {
            (self.details.state, fault_state) = loader.load_section(section)?;
        }
        let inner = SavedNode { id: saved.id, honest_state: saved.honest_state.clone(), fault_state };
        self.honest_node.restore_node(loader, &inner)
    }

    fn get_status(&self) -> Status {
        self.honest_node.get_status()
    }

    fn get_saved_state(&self) -> Option<Snapshot> {
        self.honest_node.get_saved_state()
    }
}
