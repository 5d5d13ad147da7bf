//! `fork`: in each slot that starts during a partition, every member takes part in both sides, and so signs for both.
//!
//! A member runs a second node with its own keys and faults, its *twin*. The first node exchanges messages only with the first
//! side, and the twin only with the other nodes and twins. The twin has no disk, and fetches the chain from its peers.

use super::prelude::*;
use crate::layer::TwinFactory;
use slotsim_state::{LoadResult, Loader, Saver};
use slotsim_types::{
    BlockRef, Context, Event, Input, Message, Node, NodeId, Output, Read, ReadResult, SavedNode, Timer,
};
use std::collections::{BTreeMap, VecDeque};

pub const DEFINITION: Definition = Definition::new(Scope::Coalition, &[]).with_layer::<SideRouter>();

#[derive(Debug)]
pub struct Fork(pub Coalition);

impl Fault for Fork {
    fn resolve_keys(resolver: &Resolver) -> SettingResult<Self> {
        resolver.select_coalition(Trigger::Always).map(Fork)
    }

    fn get_coalition(&self) -> Option<&Coalition> {
        Some(&self.0)
    }
}

#[derive(Default, Saveable)]
struct SideRouter {
    twin: Option<Twin>,
}

struct Twin {
    node: Box<dyn Node>,
    /// By the id of the [`Timer::Fault`] that stands for them, which is their time.
    timers: BTreeMap<u64, Vec<Timer>>,
    unproven_blocks: Vec<BlockRef>,
}

impl Saveable for Twin {
    fn save_state(&self, saver: &mut Saver) {
        let Twin { node, timers, unproven_blocks } = self;
        saver.save_value(node);
        saver.save_value(timers);
        saver.save_value(unproven_blocks);
    }

    fn load_state(loader: &mut Loader) -> LoadResult<Self> {
        let saved: SavedNode = loader.load_value()?;
        let mut node = loader.get_environment_value::<TwinFactory>()?.0(saved.id);
        node.restore_node(loader, &saved)?;
        Ok(Twin { node, timers: loader.load_value()?, unproven_blocks: loader.load_value()? })
    }
}

impl Layer for SideRouter {
    fn handle_input(&mut self, context: &mut Context, inner: &mut InnerNode, input: Input) {
        let (Some(Fork(coalition)), Some(node_groups)) = (inner.faults.find_fault(), &inner.plan.node_groups) else {
            self.twin = None;
            return inner.handle_input(context, input);
        };
        let is_on_second_side = |node: NodeId| node_groups[node.as_usize()] != 0 && !coalition.contains(node);
        // The first node has the member's disk and its clients, so it retrieves and serves payloads on both sides.
        let is_for_twin = |peer, message: &Message| is_on_second_side(peer) && message.get_retrieval_slot().is_none();
        let mut twin_inputs = VecDeque::new();
        let twin = self.twin.get_or_insert_with(|| {
            // As a first start, this skips the recovery that would keep the twin from signing (R1).
            twin_inputs.push_back(Input::Start(None));
            Twin { node: (inner.create_twin)(), timers: BTreeMap::new(), unproven_blocks: Vec::new() }
        });
        match input {
            Input::Message { from, received_at, message: Message::Twin(message) } => {
                twin_inputs.push_back(Input::Message { from, received_at, message: *message })
            }
            Input::Message { from, ref message, .. } if is_for_twin(from, message) => twin_inputs.push_back(input),
            // A block is listed once for each proof system.
            Input::ProofComputed(block)
                if let Some(index) = twin.unproven_blocks.iter().position(|it| *it == block) =>
            {
                twin.unproven_blocks.remove(index);
                twin_inputs.push_back(input);
            }
            input => {
                if let Input::Timer(Timer::Fault(timer_id)) = input {
                    twin_inputs.extend(twin.timers.remove(&timer_id).into_iter().flatten().map(Input::Timer));
                } else if matches!(input, Input::Message { from, .. } if is_on_second_side(from))
                    || matches!(input, Input::ClockStepped(_))
                {
                    twin_inputs.push_back(input.clone());
                }
                let mut outputs = inner.collect_outputs(context, input);
                outputs.retain(|output| !matches!(output, Output::Send { to, message } if is_for_twin(*to, message)));
                context.outputs.append(&mut outputs);
            }
        }
        for (to, message) in twin.handle_inputs(context, twin_inputs) {
            if coalition.contains(to) {
                context.send(to, Message::Twin(Box::new(message)));
            } else if is_on_second_side(to) {
                context.send(to, message);
            }
        }
    }
}

impl Twin {
    /// Acts as the twin's engine, and returns the messages that it sends.
    fn handle_inputs(&mut self, context: &mut Context, mut inputs: VecDeque<Input>) -> Vec<(NodeId, Message)> {
        let mut messages = Vec::new();
        while let Some(input) = inputs.pop_front() {
            let start = context.outputs.len();
            self.node.handle_input(context, input);
            for output in context.outputs.split_off(start) {
                match output {
                    // The twin could not store what it repairs.
                    Output::Send { message: Message::Repair(_), .. } => {}
                    Output::Send { to, message } => messages.push((to, message)),
                    Output::SetTimer { at, timer } => {
                        let timer_id = at.as_nanos() as u64;
                        self.timers.entry(timer_id).or_default().push(timer);
                        context.set_timer(at, Timer::Fault(timer_id));
                    }
                    Output::Flush => inputs.push_back(Input::Flushed),
                    Output::Read { purpose, read } => {
                        let result = match read {
                            Read::Chain { .. } => ReadResult::Chain(None),
                            Read::Shard(_) => ReadResult::Shard(None),
                        };
                        inputs.push_back(Input::ReadCompleted { purpose, result });
                    }
                    Output::Prove { block, .. } => {
                        self.unproven_blocks.retain(|unproven| unproven.slot == block.slot);
                        self.unproven_blocks.push(block);
                        context.outputs.push(output);
                    }
                    // What the twin signs and publishes is the member's action. Its records and views are not the member's.
                    Output::Work(_)
                    | Output::Report(
                        Event::Proposed(_)
                        | Event::Attested(_)
                        | Event::CertificateFormed(_)
                        | Event::PayloadPublished(_)
                        | Event::PayloadPartlyReleased(_)
                        | Event::PayloadRebuildable(_)
                        | Event::ProofPublished(_)
                        | Event::BidReceived { .. }
                        | Event::EvidenceFormed { .. },
                    ) => context.outputs.push(output),
                    Output::Report(_)
                    | Output::Write(_)
                    | Output::WriteSnapshot(_)
                    | Output::Background(_)
                    | Output::PayloadRetrieved { .. } => {}
                }
            }
        }
        messages
    }
}
