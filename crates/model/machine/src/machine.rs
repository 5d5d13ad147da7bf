//! The state of one node's machine: its process, clock, cores, link and disk.

use crate::event::{EventClass, EventKind, ScheduledEvent};
use crate::{journal::Journal, model::Model};
use slotsim_link::{Downlink, FairQueue, SocketQueues, Uplink};
use slotsim_scenario::FaultSchedule;
use slotsim_state::Saveable;
use slotsim_types::{
    BlockRef, Config, Input, MAX_HELD_BYTES, MAX_HELD_INPUT_COUNT, Message, Nanos, Node, NodeId, PayloadId,
    PrefetchStage, ProtocolTime, Slot, derive_random, mix_bits,
};

/// An odd multiplier, 2^64 divided by the golden ratio, which spreads the counters of nearby start times.
const EVENT_COUNTER_STRIDE: u64 = 0x9e37_79b9_7f4a_7c15;

/// What every event of a node uses, in five cache lines, so that all machines together occupy few memory pages.
/// `C` is [`crate::Storage::Contents`].
#[derive(Saveable)]
#[repr(C, align(64))]
pub struct Machine<C> {
    /// `None` while the node is down.
    pub process: Option<Box<dyn Node>>,
    /// When the node's core has finished all work so far.
    pub(crate) busy_until: ProtocolTime,
    /// A cached lower bound on the time of the next crash.
    #[saveable(cache)]
    pub(crate) min_crash_time: ProtocolTime,
    /// The node's clock minus the true time.
    pub(crate) clock_offset: Nanos,
    pub disk: Box<Disk<C>>,
    pub id: NodeId,
    /// The number of times that the node has stopped.
    pub(crate) incarnation: u32,
    pub(crate) is_paused: bool,
    pub(crate) is_disk_full: bool,
    /// Whether the current `disk-full` fault has stopped the node.
    pub(crate) has_failed_write: bool,
    pub(crate) is_crashed: bool,
    pub(crate) downlink: Downlink,
    /// Counts the node's events from a seeded start, and so orders simultaneous ones.
    pub(crate) event_counter: u64,
    pub(crate) uplink: Uplink,
    pub(crate) fsync_duration: Nanos,
    pub(crate) cold: Box<ColdState>,
}

#[derive(Saveable)]
pub struct Disk<C> {
    pub journal: Journal,
    pub contents: C,
}

/// The part of a machine that only faults, proving, repair, retrievals, large messages and `whole` gossip use.
#[derive(Default, Saveable)]
pub(crate) struct ColdState {
    /// The part of `clock_offset` that no fault causes.
    pub clock_skew: Nanos,
    /// The slot of the latest restart; 0 after the first start.
    pub restart_slot: Slot,
    /// Each message with the order of its event.
    pub fair_queue: FairQueue<(u64, Input)>,
    pub sockets: SocketQueues<Message>,
    pub prover_jobs: Vec<ProverJob>,
    /// When the latest background job finishes.
    pub background_finish_time: ProtocolTime,
    /// The inputs that wait for the end of a pause.
    pub held_inputs: Vec<Input>,
    /// The number and the wire size of their messages.
    pub held_message_count: usize,
    pub held_bytes: usize,
    /// The seeded retrievals that the node has not answered, each with its start, oldest first.
    pub retrievals: Vec<(PayloadId, ProtocolTime)>,
}

impl ColdState {
    pub fn new(clock_skew: Nanos) -> ColdState {
        ColdState { clock_skew, ..ColdState::default() }
    }
}

#[derive(Clone, Copy, Saveable)]
pub(crate) struct ProverJob {
    pub block: BlockRef,
    pub cpu_time: Nanos,
    pub finish_time: ProtocolTime,
}

impl<C> Machine<C> {
    /// Returns a machine without a process. [`Machine::boot`] must follow.
    pub fn new(id: NodeId, clock_skew: Nanos, contents: C) -> Machine<C> {
        Machine {
            process: None,
            disk: Box::new(Disk { journal: Journal::new(), contents }),
            busy_until: ProtocolTime::ZERO,
            min_crash_time: ProtocolTime::ZERO,
            event_counter: 0,
            id,
            incarnation: 0,
            clock_offset: 0,
            is_paused: false,
            is_disk_full: false,
            has_failed_write: false,
            is_crashed: false,
            fsync_duration: 0,
            downlink: Downlink::new(id),
            uplink: Uplink::new(id),
            cold: Box::new(ColdState::new(clock_skew)),
        }
    }

    /// Returns the machine without the contents of its disk, and those contents.
    pub fn split_contents(self) -> (Machine<()>, C) {
        let Disk { journal, contents } = *self.disk;
        let machine = Machine {
            process: self.process,
            busy_until: self.busy_until,
            min_crash_time: self.min_crash_time,
            clock_offset: self.clock_offset,
            disk: Box::new(Disk { journal, contents: () }),
            id: self.id,
            incarnation: self.incarnation,
            is_paused: self.is_paused,
            is_disk_full: self.is_disk_full,
            has_failed_write: self.has_failed_write,
            is_crashed: self.is_crashed,
            downlink: self.downlink,
            event_counter: self.event_counter,
            uplink: self.uplink,
            fsync_duration: self.fsync_duration,
            cold: self.cold,
        };
        (machine, contents)
    }

    /// Gives the machine `process` and the faults that apply at `time`, and returns the event that starts the process then.
    /// The engine's calendar must hold only later actions.
    pub fn boot(
        &mut self,
        model: &Model,
        faults: &FaultSchedule,
        process: Box<dyn Node>,
        time: ProtocolTime,
        is_restart: bool,
    ) -> ScheduledEvent {
        self.reset(model, faults, process, time);
        ScheduledEvent {
            node: self.id,
            time,
            order: EventClass::Fault.get_order(0),
            kind: EventKind::Start { is_restart },
        }
    }

    pub(crate) fn reset(&mut self, model: &Model, faults: &FaultSchedule, process: Box<dyn Node>, time: ProtocolTime) {
        let id = self.id;
        self.process = Some(process);
        (self.busy_until, self.min_crash_time) = (time, time);
        self.restart_event_counter(&model.config, time);
        self.apply_local_faults(model, faults, time);
        (self.downlink, self.uplink) = (Downlink::new(id), Uplink::new(id));
    }

    /// Earlier events may be pending, so each `time` counts from another value.
    fn restart_event_counter(&mut self, config: &Config, time: ProtocolTime) {
        self.event_counter = derive_random(config.seed, "event-order", &[self.id.0.into()])
            .wrapping_add(config.get_time_counter(time).wrapping_mul(EVENT_COUNTER_STRIDE));
    }

    /// The machine's part of a [`slotsim_types::Expiry`] at `time`.
    #[cold]
    pub(crate) fn expire_history(&mut self, model: &Model, time: ProtocolTime) {
        self.restart_event_counter(&model.config, time);
        self.uplink.expire_history(&model.topology, time);
        self.disk.journal.restart_counts();
        self.cold.background_finish_time = self.cold.background_finish_time.max(time);
    }

    /// Replaces [`Machine::boot`] for a node that a crash or a failed write holds down at `time`. The end of that fault starts it.
    pub fn hold_down(&mut self, model: &Model, faults: &FaultSchedule, time: ProtocolTime, has_failed_write: bool) {
        (self.is_crashed, self.has_failed_write) = (faults.find_crash_mode(self.id, time).is_some(), has_failed_write);
        self.apply_local_faults(model, faults, time);
    }

    fn apply_local_faults(&mut self, model: &Model, faults: &FaultSchedule, time: ProtocolTime) {
        let local_faults = faults.get_local_faults(self.id, time);
        self.clock_offset = self.cold.clock_skew + local_faults.clock_offset;
        (self.is_paused, self.is_disk_full) = (faults.has_pause(self.id, time), local_faults.is_disk_full);
        self.fsync_duration = model.fsync_duration + local_faults.disk_delay;
    }

    /// Iterates over the blocks that the prover works on, each with the CPU time of its whole proof.
    pub fn iter_unfinished_proofs(&self) -> impl Iterator<Item = (BlockRef, Nanos)> {
        self.cold.prover_jobs.iter().map(|job| (job.block, job.cpu_time))
    }

    /// Returns the process unless a pause still holds its start, before which its status has no meaning.
    pub fn get_started_process(&self) -> Option<&dyn Node> {
        self.process.as_deref().filter(|_| !matches!(self.cold.held_inputs.first(), Some(Input::Start(_))))
    }

    pub fn is_paused(&self) -> bool {
        self.is_paused
    }

    /// Returns whether a `disk-full` fault has stopped the node.
    pub fn has_failed_write(&self) -> bool {
        self.has_failed_write
    }

    /// Returns when the node's core has finished all work so far.
    pub fn get_busy_time(&self) -> ProtocolTime {
        self.busy_until
    }

    /// Must follow each replacement of the engine's [`crate::FaultCalendar`].
    pub fn forget_crash_time(&mut self) {
        self.min_crash_time = ProtocolTime::MIN;
    }

    /// Returns the start of the oldest seeded retrieval that has neither an answer nor a timeout.
    pub fn find_unanswered_retrieval_time(&self) -> Option<ProtocolTime> {
        self.cold.retrievals.first().map(|&(_, time)| time)
    }

    /// Keeps `input` for the end of a pause. A node that is down loses it.
    #[cold]
    pub(crate) fn hold_input(&mut self, input: Input, config: &Config) {
        if self.process.is_none() {
            return;
        }
        if let Input::Message { message, .. } = &input {
            if self.cold.held_message_count >= MAX_HELD_INPUT_COUNT || self.cold.held_bytes >= MAX_HELD_BYTES {
                return;
            }
            self.cold.held_message_count += 1;
            self.cold.held_bytes += message.get_wire_size(config);
        }
        self.cold.held_inputs.push(input);
    }

    /// Returns the tie-breaker of the next event that this node creates.
    #[inline]
    pub(crate) fn draw_order(&mut self, class: EventClass) -> u64 {
        self.event_counter = self.event_counter.wrapping_add(1);
        class.get_order(mix_bits(self.event_counter))
    }

    /// See [`Uplink::prefetch_connections`].
    #[inline]
    pub fn prefetch_connections(&self, min_finish: ProtocolTime, stage: PrefetchStage) {
        self.uplink.prefetch_connections(min_finish, stage);
    }

    /// Starts loading what an [`EventKind::UplinkTurn`] reads.
    #[inline]
    pub fn prefetch_sockets(&self, stage: PrefetchStage) {
        self.cold.sockets.prefetch_state(stage);
    }

    /// Tells the node's wrappers the clock offset. It must follow loading.
    pub fn update_trace_offset(&mut self) {
        self.process.iter_mut().for_each(|process| process.set_trace_offset(self.clock_offset));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_types::{Blob, Context, Fragment, NodeTime, Status};

    struct IdleNode;

    impl Node for IdleNode {
        fn handle_input(&mut self, _context: &mut Context, _input: Input) {}

        fn get_status(&self) -> Status {
            Status::default()
        }
    }

    #[test]
    fn paused_node_holds_the_first_messages_up_to_a_limit_and_every_other_input() {
        let config = Config::new_uniform(4, 1);
        for (length, is_limited_by_bytes) in [(0, false), (2_000_000, true)] {
            let payload = PayloadId { slot: Slot(1), commitment: Default::default(), length };
            let message = Message::Shard(Fragment { payload, index: 0, data: Blob::default() });
            let mut machine = Machine::new(NodeId(0), 0, ());
            machine.process = Some(Box::new(IdleNode));
            for received_at in (0..2 * MAX_HELD_INPUT_COUNT as Nanos).map(NodeTime::from_nanos) {
                machine.hold_input(Input::Message { from: NodeId(1), received_at, message: message.clone() }, &config);
                machine.hold_input(Input::Flushed, &config);
            }
            let expected_count = match is_limited_by_bytes {
                true => MAX_HELD_BYTES.div_ceil(message.get_wire_size(&config)),
                false => MAX_HELD_INPUT_COUNT,
            };
            let times = machine.cold.held_inputs.iter().filter_map(|input| match input {
                Input::Message { received_at, .. } => Some(received_at.as_nanos()),
                _ => None,
            });
            assert!(times.eq(0..expected_count as Nanos), "length {length}");
            assert_eq!(machine.cold.held_inputs.len(), expected_count + 2 * MAX_HELD_INPUT_COUNT);
        }
    }
}
