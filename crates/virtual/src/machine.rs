//! The simulated machine of one node: its process, clock, cores, link and disk.

use crate::{disk::Disk, event::EventClass, queue::EventKey, setup::Setup};
use slotsim_link::{Downlink, FairQueue, SocketQueues, Uplink};
use slotsim_scenario::TimedNodeAction;
use slotsim_types::{
    BlockRef, Config, Input, MAX_HELD_BYTES, MAX_HELD_INPUT_COUNT, Message, Nanos, Node, NodeId, derive_random,
    mix_bits,
};
use std::collections::VecDeque;

/// What every event of a node uses, in three cache lines, so that all machines together occupy few memory pages.
#[repr(C, align(64))]
pub struct Machine {
    /// `None` while the node is down.
    pub process: Option<Box<dyn Node>>,
    /// When the node's core has finished all work so far.
    pub busy_until: Nanos,
    /// The time of the next crash among the loaded actions. Nothing that the node would do from then on happens.
    pub crash_time: Nanos,
    /// The node's clock minus the true time.
    pub clock_offset: Nanos,
    pub disk: Box<Disk>,
    pub id: NodeId,
    /// The number of times that the node has stopped.
    pub incarnation: u32,
    pub is_paused: bool,
    pub is_disk_full: bool,
    /// Whether the current `disk-full` fault has stopped the node.
    pub has_failed_write: bool,
    pub is_crashed: bool,
    pub downlink: Downlink,
    /// Counts the node's events from a seeded start, and so orders simultaneous ones.
    event_counter: u64,
    pub uplink: Uplink,
    pub fsync_duration: Nanos,
    pub cold: Box<ColdState>,
}

/// The part of a machine that only faults, proving, repair, large messages and `whole` gossip use.
#[derive(Default)]
pub struct ColdState {
    pub fair_queue: FairQueue<EventKey>,
    pub sockets: SocketQueues<Message>,
    pub prover_jobs: Vec<ProverJob>,
    /// When the latest background job finishes.
    pub background_finish_time: Nanos,
    /// The inputs that wait for the end of a pause.
    pub held_inputs: Vec<Input>,
    /// The wire size of their messages.
    pub held_bytes: usize,
    /// The node's fault actions that have been loaded and have not happened yet, earliest first.
    pub pending_actions: VecDeque<TimedNodeAction>,
}

#[derive(Clone, Copy)]
pub struct ProverJob {
    pub block: BlockRef,
    pub cpu_time: Nanos,
    pub finish_time: Nanos,
}

impl Machine {
    pub fn new(setup: &Setup, id: NodeId) -> Machine {
        Machine {
            // The node and its disk are allocated together, so that they share memory pages.
            process: Some(setup.create_node(id)),
            busy_until: Nanos::MIN,
            crash_time: Nanos::MAX,
            event_counter: derive_random(setup.config.seed, "event-order", &[id.0.into()]),
            id,
            incarnation: 0,
            clock_offset: setup.scenario.get_clock_skew(id),
            is_paused: false,
            is_disk_full: false,
            has_failed_write: false,
            is_crashed: false,
            fsync_duration: setup.fsync_duration,
            downlink: Downlink::new(id),
            uplink: Uplink::new(id),
            disk: Box::new(Disk::new(&setup.config, id)),
            cold: Box::default(),
        }
    }

    /// Keeps `input` for the end of a pause. A node that is down loses it.
    #[cold]
    pub fn hold_input(&mut self, input: Input, config: &Config) {
        if self.process.is_none() {
            return;
        }
        if let Input::Message { message, .. } = &input {
            if self.cold.held_inputs.len() >= MAX_HELD_INPUT_COUNT || self.cold.held_bytes >= MAX_HELD_BYTES {
                return;
            }
            self.cold.held_bytes += message.get_wire_size(config);
        }
        self.cold.held_inputs.push(input);
    }

    /// Returns the tie-breaker of the next event that this node creates.
    #[inline]
    pub fn draw_order(&mut self, class: EventClass) -> u64 {
        self.event_counter = self.event_counter.wrapping_add(1);
        class.get_order(mix_bits(self.event_counter))
    }

    pub fn update_trace_offset(&mut self) {
        self.process.iter_mut().for_each(|process| process.set_trace_offset(self.clock_offset));
    }
}
