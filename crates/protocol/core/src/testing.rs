//! A minimal in-memory engine for tests: fixed latency, instant CPU, and a filter through which a test drops or
//! delays any message.

use crate::Protocol;
use slotsim_types::{
    Backend, BackgroundJob, BackgroundResult, BidBasis, BidPlan, Block, ChainSegment, Config, Context, CustodyChange,
    Event, Fragment, Input, MILLISECOND, Message, Nanos, Node, NodeId, NodeTime, Output, Payload, PayloadId,
    ProtocolTime, Read, ReadResult, Record, Slot, Snapshot, SnapshotCustody, Status, StoredState, WorkingSet, Workload,
    Write,
};
use std::{collections::BTreeMap, sync::Arc};

pub const LATENCY: Nanos = 5 * MILLISECOND;
const FLUSH_DURATION: Nanos = MILLISECOND;

/// Builder `slot % builder_count` wins each slot, with a payload of 100 kB and a proving cost of 172 ms.
pub struct RotatingWorkload(pub Arc<Config>);

impl Workload for RotatingWorkload {
    fn get_bid_plan(&self, slot: Slot, builder: NodeId, _basis: BidBasis) -> BidPlan {
        let is_winner = builder == self.0.get_builder_id((slot.0 % u64::from(self.0.builder_count)) as u32);
        BidPlan { value: 1 + u64::from(is_winner), payload_bytes: 100_000, proving_cost: 172 * MILLISECOND }
    }

    fn get_proving_time(&self, _slot: Slot, _builder: NodeId, proving_cost: Nanos) -> Nanos {
        proving_cost
    }
}

/// The durable contents of a node's disk.
#[derive(Clone, Default)]
pub struct Disk {
    pub working_set: WorkingSet,
    pub commits: Vec<ChainSegment>,
    /// The shard of each proven payload; `None` if it is missing.
    pub shards: BTreeMap<PayloadId, Option<Fragment>>,
    pub snapshot: Option<Snapshot>,
    pub snapshot_custody: SnapshotCustody,
}

impl Disk {
    fn apply_write(&mut self, config: &Config, write: Write) {
        match &write {
            Write::Commit(segment) => self.commits.push(segment.clone()),
            Write::Snapshot(write) => self.snapshot_custody.apply(write.clone()),
            _ => {}
        }
        self.working_set.apply(write, |change| match change {
            CustodyChange::Keep(shard) => _ = self.shards.insert(shard.payload, Some(shard)),
            CustodyChange::Missing(payload) => _ = self.shards.insert(payload, None),
        });
        let tip_slot = self.working_set.get_tip().map_or(Slot::GENESIS, |tip| tip.slot);
        let custody_start = config.get_custody_start(tip_slot, self.snapshot_custody.get_certified_slot());
        while self.shards.first_key_value().is_some_and(|(payload, _)| payload.slot < custody_start) {
            self.shards.pop_first();
        }
    }

    fn read_shard(&self, payload: &PayloadId) -> Option<Fragment> {
        let archived_shard = self.shards.get(payload).and_then(Option::as_ref);
        let working_shard = self.working_set.shards.iter().find(|shard| shard.payload == *payload);
        archived_shard.or(working_shard).or_else(|| self.snapshot_custody.find_shard(payload)).cloned()
    }

    pub fn iter_blocks(&self) -> impl Iterator<Item = &Arc<Block>> {
        self.commits.iter().flat_map(|commit| &commit.blocks)
    }

    fn read_chain(&self, after_slot: Slot, limit: usize) -> Option<ChainSegment> {
        let mut remaining = self.iter_blocks().skip_while(|block| block.slot <= after_slot);
        let blocks: Vec<_> = remaining.by_ref().take(limit).cloned().collect();
        let last_slot = blocks.last()?.slot;
        let prevote_certificate = remaining
            .next()
            .map_or(&self.commits.last()?.prevote_certificate, |child| &child.parent_certificate)
            .clone();
        let mut certificates = self.commits.iter().filter_map(|commit| commit.vote_certificate.clone());
        let vote_certificate = certificates.rfind(|certificate| certificate.statement.slot <= last_slot);
        Some(ChainSegment { blocks, prevote_certificate, vote_certificate })
    }
}

/// One node with its disk and everything that it has reported.
#[derive(Default)]
pub struct Host {
    node: Option<Box<dyn Node>>,
    /// Counts starts, so that the timers and flushes of an earlier one are dropped.
    incarnation: u32,
    unflushed_writes: Vec<Write>,
    pub flush_count: usize,
    /// The timers that were delivered. As in the live engine, obsolete ones are not.
    pub timer_count: usize,
    pub disk: Disk,
    pub clock_offset: Nanos,
    pub events: Vec<Event>,
    pub retrieved_payloads: Vec<(PayloadId, Result<Payload, slotsim_types::RetrievalError>)>,
}

/// Given the time, sender, recipient and message, returns the delay to add, or `None` to drop the message.
pub type Filter = Box<dyn FnMut(ProtocolTime, NodeId, NodeId, &Message) -> Option<Nanos>>;
pub type NodeFactory = Box<dyn Fn(&Arc<Protocol>, NodeId) -> Box<dyn Node>>;

pub struct Cluster {
    pub protocol: Arc<Protocol>,
    pub hosts: Vec<Host>,
    pub filter: Filter,
    pub now: ProtocolTime,
    backend: Arc<dyn Backend>,
    create_node: NodeFactory,
    /// Keyed by time and sequence number. Inputs other than messages carry the incarnation that they are for.
    queue: BTreeMap<(ProtocolTime, u64), (NodeId, Option<u32>, Input)>,
    sequence_number: u64,
}

impl Cluster {
    /// Starts honest nodes with a [`RotatingWorkload`].
    pub fn new(config: Config, backend: Arc<dyn Backend>) -> Cluster {
        let config = Arc::new(config);
        let protocol = Protocol::new(config.clone(), &*backend, Arc::new(RotatingWorkload(config)))
            .expect("the voting rule exists");
        Cluster::with_nodes(protocol, backend, Box::new(crate::create_node))
    }

    pub fn with_nodes(protocol: Arc<Protocol>, backend: Arc<dyn Backend>, create_node: NodeFactory) -> Cluster {
        let node_count = protocol.config.get_node_count() as u32;
        let hosts = (0..node_count).map(|_| Host::default()).collect();
        let filter = Box::new(|_, _, _, _: &Message| Some(0));
        let mut cluster = Cluster {
            protocol,
            hosts,
            filter,
            now: ProtocolTime::ZERO,
            backend,
            create_node,
            queue: BTreeMap::new(),
            sequence_number: 0,
        };
        (0..node_count).for_each(|node| cluster.start_node(NodeId(node), None));
        cluster
    }

    fn start_node(&mut self, node: NodeId, stored: Option<Box<StoredState>>) {
        let host = &mut self.hosts[node.as_usize()];
        host.node = Some((self.create_node)(&self.protocol, node));
        host.incarnation += 1;
        self.deliver_input(node, Input::Start(stored));
    }

    /// Stops `node` and drops its unflushed writes. Panics if it has no outstanding flush and yet has not reported a
    /// record on its disk, which [`Self::restart_node`] would hide.
    pub fn crash_node(&mut self, node: NodeId) {
        let is_flushing = self.queue.values().any(|(to, _, input)| *to == node && matches!(input, Input::Flushed));
        let tip_slot = self.hosts[node.as_usize()].disk.working_set.get_tip().map_or(Slot::GENESIS, |tip| tip.slot);
        let (saved_slot, reported_count) = (tip_slot - 1, self.get_records(node).len() as u64);
        assert!(
            is_flushing || reported_count >= saved_slot.0,
            "node {node} reported {reported_count} of {saved_slot} slots"
        );
        let host = &mut self.hosts[node.as_usize()];
        host.node = None;
        host.unflushed_writes.clear();
    }

    /// Starts `node` from its disk. The records there count as reported, because a crash may have come between their
    /// flush and their report.
    pub fn restart_node(&mut self, node: NodeId) {
        let Host { disk, events, .. } = &mut self.hosts[node.as_usize()];
        for (parent, child) in std::iter::once(&self.protocol.genesis).chain(disk.iter_blocks()).zip(disk.iter_blocks())
        {
            let derive_record = |slot| Record::derive(&self.protocol.config, Slot(slot), parent, child);
            events.extend((parent.slot.0.max(1)..child.slot.0).map(|slot| Event::Saved(Box::new(derive_record(slot)))));
        }
        let missing_shards =
            disk.shards.iter().filter(|(_, shard)| shard.is_none()).map(|(&payload, _)| payload).collect();
        let stored = StoredState {
            working_set: disk.working_set.clone(),
            missing_shards,
            snapshot: disk.snapshot.clone(),
            snapshot_custody: disk.snapshot_custody.clone(),
        };
        self.start_node(node, Some(Box::new(stored)));
    }

    pub fn set_clock_offset(&mut self, node: NodeId, clock_offset: Nanos) {
        let previous_offset = std::mem::replace(&mut self.hosts[node.as_usize()].clock_offset, clock_offset);
        self.deliver_input(node, Input::ClockStepped(clock_offset - previous_offset));
    }

    /// Returns the running node with id `node`.
    pub fn get_node(&self, node: NodeId) -> &dyn Node {
        self.hosts[node.as_usize()].node.as_deref().expect("the node is running")
    }

    pub fn get_status(&self, node: NodeId) -> Status {
        self.get_node(node).get_status()
    }

    /// Returns the records that `node` has reported, by slot. Panics if it reported two different ones for a slot.
    pub fn get_records(&self, node: NodeId) -> Vec<Record> {
        let mut records: Vec<Record> = Vec::new();
        for event in &self.hosts[node.as_usize()].events {
            if let Event::Saved(record) = event {
                match records.get(record.slot.0 as usize - 1) {
                    Some(earlier) => assert_eq!(earlier, &**record, "node {node} changed a record"),
                    None => records.push(Record::clone(record)),
                }
                assert!(records.len() as u64 >= record.slot.0, "node {node} skipped a slot before {}", record.slot);
            }
        }
        records
    }

    pub fn run_until_slot(&mut self, slot: u64) {
        self.run_until(self.protocol.config.get_slot_start(Slot(slot)) - self.protocol.config.timing.bid_cutoff - 1);
    }

    pub fn run_until(&mut self, time: ProtocolTime) {
        while let Some(entry) = self.queue.first_entry().filter(|entry| entry.key().0 <= time) {
            let ((at, _), (node, incarnation, mut input)) = entry.remove_entry();
            self.now = at;
            let host = &self.hosts[node.as_usize()];
            if let Input::Message { received_at, .. } = &mut input {
                *received_at = at.to_node_time(host.clock_offset);
            }
            if incarnation.is_none_or(|incarnation| incarnation == host.incarnation) {
                self.deliver_input(node, input);
            }
        }
        self.now = self.now.max(time);
    }

    /// Delivers `message` now, unless `node` is down.
    pub fn deliver_message(&mut self, node: NodeId, from: NodeId, message: Message) {
        let received_at = self.now.to_node_time(self.hosts[node.as_usize()].clock_offset);
        self.deliver_input(node, Input::Message { from, received_at, message });
    }

    /// Delivers `input` now, unless `node` is down.
    pub fn deliver_input(&mut self, node: NodeId, input: Input) {
        let host = &mut self.hosts[node.as_usize()];
        let Some(running) = &mut host.node else { return };
        match input {
            Input::Timer(timer) if running.is_timer_obsolete(timer) => return,
            Input::Timer(_) => host.timer_count += 1,
            _ => {}
        }
        let (mut outputs, now) = (Vec::new(), self.now.to_node_time(host.clock_offset));
        running.handle_input(
            &mut Context { now, node, config: &self.protocol.config, backend: &*self.backend, outputs: &mut outputs },
            input,
        );
        outputs.into_iter().for_each(|output| self.apply_output(node, output));
    }

    fn apply_output(&mut self, node: NodeId, output: Output) {
        let host = &mut self.hosts[node.as_usize()];
        let (delay, input) = match output {
            Output::Send { to, message } => {
                let delay = if to == node {
                    Some(0)
                } else {
                    (self.filter)(self.now, node, to, &message).map(|delay| delay + LATENCY)
                };
                return delay.into_iter().for_each(|delay| {
                    self.schedule_input(
                        delay,
                        to,
                        None,
                        Input::Message { from: node, received_at: NodeTime::ZERO, message: message.clone() },
                    )
                });
            }
            Output::SetTimer { at, timer } => {
                ((at.to_protocol_time(host.clock_offset) - self.now).max(0), Input::Timer(timer))
            }
            Output::Flush => {
                host.flush_count += 1;
                host.unflushed_writes.drain(..).for_each(|write| host.disk.apply_write(&self.protocol.config, write));
                (FLUSH_DURATION, Input::Flushed)
            }
            Output::Read { purpose, read } => {
                let result = match read {
                    Read::Chain { after_slot, limit } => {
                        ReadResult::Chain(host.disk.read_chain(after_slot, limit as usize))
                    }
                    Read::Shard(payload) => ReadResult::Shard(host.disk.read_shard(&payload)),
                };
                (0, Input::ReadCompleted { purpose, result })
            }
            Output::Background(job) => {
                let result = match job {
                    BackgroundJob::ReadShards { peer, payloads } => {
                        let shards = payloads.iter().filter_map(|payload| host.disk.read_shard(payload));
                        BackgroundResult::ShardsRead { peer, shards: shards.collect() }
                    }
                    BackgroundJob::Rebuild(job) => job.run(&*self.backend),
                    BackgroundJob::StoreShards(shards) => {
                        host.disk.shards.extend(shards.iter().map(|shard| (shard.payload, Some(shard.clone()))));
                        BackgroundResult::ShardsStored(shards)
                    }
                };
                (FLUSH_DURATION, Input::BackgroundCompleted(result))
            }
            Output::Prove { block, cpu_time } => (cpu_time, Input::ProofComputed(block)),
            Output::Write(write) => return host.unflushed_writes.push(write),
            Output::WriteSnapshot(snapshot) => return host.disk.snapshot = Some(snapshot),
            Output::PayloadRetrieved { id, result } => return host.retrieved_payloads.push((id, result)),
            Output::Report(event) => return host.events.push(event),
            Output::Work(_) => return,
        };
        let incarnation = Some(host.incarnation);
        self.schedule_input(delay, node, incarnation, input);
    }

    fn schedule_input(&mut self, delay: Nanos, node: NodeId, incarnation: Option<u32>, input: Input) {
        self.sequence_number += 1;
        self.queue.insert((self.now + delay, self.sequence_number), (node, incarnation, input));
    }
}
