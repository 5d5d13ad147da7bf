//! Gathers the hosts' events as they happen, so that a host which loses its power or its disk takes few with it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use parking_lot::{Mutex, RwLock};
use slotsim_agent::event_sink::EventSink;
use slotsim_agent::messages::{EventBatch, EventCursor, HostStatus, Json, Request};
use slotsim_agent::tail::EventSource;
use slotsim_channel::generate_random_bytes;
use slotsim_clock::ClockMode;
use slotsim_control::host_state::HostPhase;
use slotsim_control::layout::Layout;
use slotsim_control::plan::{MAX_UNCHECKED_SLOTS, Plan};
use slotsim_node::{LogEntry, LogItem};
use slotsim_results::Measurement;
use slotsim_supervisor::{Input, ProcessId};
use slotsim_types::{Config, Nanos, NodeId, ProtocolTime, SECOND};

use super::cluster_client::ClusterClient;
use super::event_gaps::{EventGapFile, EventGaps};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// While the check waits for one host, the others' entries are gathered up to this many in all.
const MAX_BUFFERED_ENTRY_COUNT: usize = 4_000_000;
/// A host's entries up to this far beyond the check are gathered even then, because the check needs them.
const MIN_BUFFERED_DURATION: Nanos = 3 * SECOND;

/// The entries of one host that the checker does not have yet.
struct HostBuffer {
    queues: BTreeMap<NodeId, VecDeque<LogEntry>>,
    /// Every entry before this time has been gathered, unless the host lost it or wrote it late.
    end_time: ProtocolTime,
    needed_time: ProtocolTime,
    has_later_entries: bool,
    is_loss_recorded: bool,
    event_gaps: EventGaps,
    /// That of the next request.
    cursor: EventCursor,
    /// The process that has sent the entries.
    process_id: Option<ProcessId>,
}

impl HostBuffer {
    fn new(nodes: Vec<NodeId>, event_gaps: EventGaps, reader_id: [u8; 8], watermark: ProtocolTime) -> HostBuffer {
        let cursor = EventCursor { reader_id, batch_index: 0, time: event_gaps.get_event_end(watermark) };
        HostBuffer {
            queues: nodes.into_iter().map(|node| (node, VecDeque::new())).collect(),
            end_time: cursor.time,
            needed_time: watermark,
            has_later_entries: true,
            is_loss_recorded: false,
            event_gaps,
            cursor,
            process_id: None,
        }
    }

    /// Returns whether the host was active later than a check that follows the clock can lag.
    fn is_far_ahead_of_check(&self, slot_duration: Nanos) -> bool {
        let max_time =
            self.needed_time.max(ProtocolTime::ZERO).saturating_add((MAX_UNCHECKED_SLOTS + 1) as Nanos * slot_duration);
        self.queues.values().filter_map(VecDeque::back).any(|entry| entry.time > max_time)
    }

    /// Returns what the check records for the nodes once it finds the host lost. A check that continues an old copy of the run
    /// directory gets there long before the failover, at which their new hosts record the loss of their disks.
    fn select_loss_measurement(&self, plan: &Plan, slot_duration: Nanos) -> fn(NodeId) -> Measurement {
        let max_time = self.end_time.max(ProtocolTime::ZERO) + (MAX_UNCHECKED_SLOTS + 1) as Nanos * slot_duration;
        let is_behind = plan.clock != ClockMode::Wall && plan.get_time() > Some(max_time);
        if self.is_far_ahead_of_check(slot_duration) {
            Measurement::DiskUnreadable
        } else if is_behind && self.queues.values().all(VecDeque::is_empty) {
            Measurement::NodeUnobserved
        } else {
            Measurement::DiskLost
        }
    }

    /// Returns what the slot that ends at `slot_end` records for the nodes of a lost host.
    fn record_loss(&mut self, plan: &Plan, slot_end: ProtocolTime, slot_duration: Nanos) -> Vec<Measurement> {
        let nodes = self.queues.keys().copied();
        let mut measurements = Vec::from_iter(nodes.clone().map(self.select_loss_measurement(plan, slot_duration)));
        // The entries of each slot make the nodes observed again, so this repeats until the check is near the loss.
        self.is_loss_recorded = !self.is_far_ahead_of_check(slot_duration);
        if self.is_loss_recorded && self.end_time < slot_end {
            measurements.extend(nodes.map(Measurement::NodeUnobserved));
        } else if self.is_loss_recorded {
            self.add_measurement(Measurement::NodeUnobserved);
        }
        measurements
    }

    /// Returns what the slot from `slot_start` on records after the gathered entries of a silent host, which the checker takes
    /// for its return. On the protocol clock its nodes have moved to readable disks.
    fn list_repeated_losses(&self, plan: &Plan, slot_start: ProtocolTime) -> Vec<Measurement> {
        let nodes = self.queues.keys().filter(|_| plan.clock == ClockMode::Wall && self.end_time >= slot_start);
        nodes.flat_map(|&node| [Measurement::DiskLost(node), Measurement::DiskUnreadable(node)]).collect()
    }

    /// Returns a time before which the disks of the lost host `host_index` were not lost. The protocol clock stands still
    /// from the loss until the move. On the wall clock the host answered until `end_time`.
    fn get_loss_time(&self, plan: &Plan, host_index: usize) -> ProtocolTime {
        match plan.membership.lost_hosts.get(&host_index) {
            Some(moved_at) => moved_at.or(plan.get_time()).unwrap_or(ProtocolTime::ZERO),
            None => self.end_time,
        }
    }

    /// Returns all that the slot that ends at `slot_end` records for the nodes of the lost host `host_index`.
    fn take_loss_measurements(
        &mut self,
        plan: &Plan,
        host_index: usize,
        slot_end: ProtocolTime,
        config: &Config,
    ) -> Vec<Measurement> {
        let (slot_duration, mut measurements) = (config.timing.slot_duration, Vec::new());
        if !self.is_loss_recorded {
            measurements = self.record_loss(plan, slot_end, slot_duration);
        }
        if self.is_loss_recorded {
            measurements.extend(self.list_repeated_losses(plan, slot_end - slot_duration));
        }
        let loss_time = self.get_loss_time(plan, host_index);
        let add_loss_slot = |measurement| match measurement {
            Measurement::DiskLost(node) if loss_time >= slot_end => {
                Measurement::FutureDiskLoss { node, slot: config.get_slot_at(loss_time) }
            }
            _ => measurement,
        };
        measurements.into_iter().map(add_loss_slot).collect()
    }

    /// Queues a measurement for every node, after all that was gathered.
    fn add_measurement(&mut self, create_measurement: fn(NodeId) -> Measurement) {
        for (&node, queue) in &mut self.queues {
            queue.push_back(LogEntry { time: self.end_time, item: LogItem::Measurement(create_measurement(node)) });
        }
    }
}

/// Indexed by host.
type HostBuffers = RwLock<Vec<Arc<Mutex<HostBuffer>>>>;

/// A host that has just joined gets a buffer without nodes, whose entries begin at `watermark`.
fn get_or_add_buffer(buffers: &HostBuffers, host_index: usize, watermark: ProtocolTime) -> Arc<Mutex<HostBuffer>> {
    let mut buffers = buffers.write();
    while buffers.len() <= host_index {
        buffers.push(Arc::new(HostBuffer::new(Vec::new(), EventGaps::default(), [0; 8], watermark).into()));
    }
    buffers[host_index].clone()
}

pub struct RemoteEvents {
    layout: Layout,
    cluster_client: Arc<ClusterClient>,
    buffers: Arc<HostBuffers>,
    config: Config,
    /// An earlier coordinator has recorded the gaps up to this time, which a second read of those slots must not change.
    initial_watermark: ProtocolTime,
}

impl RemoteEvents {
    /// Starts one thread for each host, which gathers its reports and its entries from `watermark` on. `notify_supervisor`
    /// gets the versions of the host's stores before the checker can get the entries that depend on them.
    pub fn start(
        cluster_client: Arc<ClusterClient>,
        layout: &Layout,
        config: &Config,
        watermark: ProtocolTime,
        notify_supervisor: impl Fn(Input) + Clone + Send + 'static,
        get_generation_number: impl Fn() -> u64 + Clone + Send + 'static,
    ) -> Result<RemoteEvents> {
        let buffers = create_buffers(&cluster_client.get_plan(), layout, config, watermark)?;
        let buffers = Arc::new(RwLock::new(Vec::from_iter(buffers.into_iter().map(|it| Arc::new(Mutex::new(it))))));
        let shared_buffers = buffers.clone();
        cluster_client.spawn_for_each_host(move |client, host_index| {
            gather_events(
                client,
                host_index,
                &get_or_add_buffer(&shared_buffers, host_index, watermark),
                &notify_supervisor,
                &get_generation_number,
            )
        });
        Ok(RemoteEvents {
            layout: layout.clone(),
            cluster_client,
            buffers,
            config: config.clone(),
            initial_watermark: watermark,
        })
    }
}

/// Returns an empty buffer for the entries of each host from `watermark` on.
fn create_buffers(plan: &Plan, layout: &Layout, config: &Config, watermark: ProtocolTime) -> Result<Vec<HostBuffer>> {
    let (reader_id, stored_gaps) = (generate_random_bytes()?, EventGapFile::read_file(layout, watermark).hosts);
    let create_buffer = |host_index: usize| {
        // The checker still needs to learn of the end of a host that was lost at or after the watermark, unless the other
        // hosts have replayed its events.
        let is_loss_unchecked =
            plan.membership.lost_hosts.get(&host_index).is_some_and(|time| time.is_none_or(|time| time >= watermark))
                && plan.get_replay_start().is_none_or(|time| time > watermark.max(ProtocolTime::ZERO));
        let last_nodes = if is_loss_unchecked {
            plan.list_last_nodes(host_index, watermark.max(ProtocolTime::ZERO))
        } else {
            Vec::new()
        };
        let nodes = [plan.list_host_nodes(config, host_index), last_nodes].concat();
        HostBuffer::new(nodes, stored_gaps.get(host_index).cloned().unwrap_or_default(), reader_id, watermark)
    };
    Ok((0..plan.get_host_count()).map(create_buffer).collect())
}

fn gather_events(
    cluster_client: &ClusterClient,
    host_index: usize,
    buffer: &Mutex<HostBuffer>,
    notify_supervisor: &impl Fn(Input),
    get_generation_number: &impl Fn() -> u64,
) {
    let mut client = cluster_client.cluster.create_client(host_index);
    let max_entry_count = MAX_BUFFERED_ENTRY_COUNT / cluster_client.get_host_count();

    while !cluster_client.is_closed() && !cluster_client.is_excluded(host_index) {
        let is_full = |buffer: &HostBuffer| {
            buffer.queues.values().map(VecDeque::len).sum::<usize>() > max_entry_count
                && buffer.end_time > buffer.needed_time.saturating_add(MIN_BUFFERED_DURATION)
        };
        // A full buffer takes no entries, but the host must still be seen to answer.
        let response = match is_full(&buffer.lock()) {
            true => client.send_request::<Json<HostStatus>>(&Request::Status { update: None }).map(|_| None),
            false => Ok(Some(())),
        };
        let (checker_limit, plan) = (cluster_client.get_checker_limit(), cluster_client.get_plan());
        let cursor = buffer.lock().cursor;
        let (coordinator_id, generation_number) = (plan.coordinator_id, get_generation_number());
        let request = Request::Events { coordinator_id, from: cursor, checker_limit, generation_number };
        let request_batch = |()| client.send_request::<EventBatch>(&request);
        let (mut is_behind, requested_at) = (false, Instant::now());
        let response = response.and_then(|is_needed| is_needed.map(request_batch).transpose());
        let now = cluster_client.stopwatch.read_time();
        match response {
            Err(error) => cluster_client.get_contact(host_index).record_failure(now, &error),
            Ok(None) => cluster_client.get_contact(host_index).record_answer(now),
            Ok(Some(_)) if cluster_client.is_excluded(host_index) => {}
            Ok(Some(batch)) => {
                plan.clock_table.iter().zip(batch.time).for_each(|(table, time)| table.raise_time(time));
                // A store that lacks what the checker has seen must count as lost, or its start would be a rollback.
                if !batch.store_versions.0.is_empty() {
                    notify_supervisor(Input::StoreVersions(batch.store_versions.0));
                }
                let batch_process_id = batch.report.0.state.process_id;
                let mut buffer = buffer.lock();
                if buffer.cursor != cursor {
                    continue;
                }
                if buffer.process_id.replace(batch_process_id).is_some_and(|id| id != batch_process_id)
                    && cursor.time >= ProtocolTime::ZERO
                {
                    buffer.add_measurement(Measurement::NodeUnobserved);
                }
                for (node, entry) in batch.entries {
                    buffer.queues.entry(node).or_default().push_back(entry);
                }
                (buffer.end_time, buffer.has_later_entries) = (batch.end_time, batch.has_later_entries);
                buffer.is_loss_recorded = false;
                // On the protocol clock the host answers when a slot has ended.
                is_behind = batch.end_time
                    > cursor.time.max(ProtocolTime::ZERO) + if plan.clock_table.is_some() { 0 } else { 2 * SECOND };
                is_behind &= batch.report.0.state.phase != HostPhase::Stopped || batch.has_later_entries;
                buffer.cursor = EventCursor { batch_index: cursor.batch_index + 1, time: batch.end_time, ..cursor };
                let mut contact = cluster_client.get_contact(host_index);
                contact.report = batch.report.0;
                contact.record_answer(now);
            }
        }
        let is_held = plan.clock_table.is_some() && buffer.lock().cursor.time >= checker_limit;
        if is_held || !is_behind {
            cluster_client.wait_for_other_limit(checker_limit, requested_at + POLL_INTERVAL);
        }
    }
}

impl EventSource for RemoteEvents {
    fn has_entries_until(&mut self, time: ProtocolTime) -> bool {
        let mut is_complete = true;
        for (index, buffer) in self.buffers.read().iter().enumerate() {
            let mut buffer = buffer.lock();
            buffer.needed_time = time;
            is_complete &= buffer.end_time >= time || self.cluster_client.is_lost(index);
        }
        is_complete
    }

    fn feed_until(&mut self, watermark: ProtocolTime, sink: &mut EventSink) -> Result<bool> {
        while !self.has_entries_until(watermark)
            && !self.cluster_client.is_closed()
            && !self.cluster_client.is_abandoned()
        {
            sleep(POLL_INTERVAL / 4);
        }
        ensure!(
            self.has_entries_until(watermark) && !self.cluster_client.is_unreachable(),
            "the check was waiting for a host that does not answer"
        );
        let mut has_later_entries = false;
        // The entries of a node's lost host precede those of its new one.
        let mut buffers: Vec<_> = self.buffers.read().iter().cloned().enumerate().collect();
        buffers.sort_by_cached_key(|&(index, _)| !self.cluster_client.is_lost(index));
        for (index, buffer) in buffers {
            let (is_lost, mut buffer) = (self.cluster_client.sample_loss(index), buffer.lock());

            for (&node, queue) in &mut buffer.queues {
                while let Some(entry) = queue.pop_front_if(|entry| entry.time < watermark) {
                    sink.add_entry(node, entry);
                }
                has_later_entries |= !queue.is_empty();
            }
            has_later_entries |= buffer.has_later_entries && !is_lost;
            if self.cluster_client.get_plan().clock == ClockMode::Wall {
                let end_time = buffer.end_time;
                buffer.event_gaps.record_event_end(end_time, watermark);
            }
            // The audit cannot read a lost host's disk from now on, even if the check has not reached its last entry.
            if is_lost {
                let plan = self.cluster_client.get_plan();
                for measurement in buffer.take_loss_measurements(&plan, index, watermark, &self.config) {
                    sink.get_collector().record_measurement(watermark - 1, measurement);
                }
            }
        }
        // This file must be ahead of the recording.
        if watermark > self.initial_watermark {
            let hosts = self.buffers.read().iter().map(|buffer| buffer.lock().event_gaps.clone()).collect();
            EventGapFile { hosts }.write_file(&self.layout)?;
        }
        Ok(has_later_entries)
    }

    fn reopen_logs(&mut self, start_time: ProtocolTime) -> Result<()> {
        let new_buffers = create_buffers(&self.cluster_client.get_plan(), &self.layout, &self.config, start_time)?;
        for (index, buffer) in new_buffers.into_iter().enumerate() {
            *get_or_add_buffer(&self.buffers, index, start_time).lock() = buffer;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;
    use std::sync::mpsc;

    use slotsim_channel::{ServiceKey, serve_requests};
    use slotsim_clock::ClockTable;
    use slotsim_control::bundle::ClusterSettings;
    use slotsim_supervisor::{LossCause, StoreReport, StoreVersion, Supervisor};
    use slotsim_types::{MonotonicTime, Slot};

    use super::*;
    use crate::recovery::create_coordinator_settings;
    use crate::shared_plan::SharedPlan;

    #[test]
    fn store_that_is_older_than_the_gathered_events_counts_as_lost() {
        let (listener, key) = (TcpListener::bind("127.0.0.1:0").unwrap(), ServiceKey::generate().unwrap());
        let (address, node) = (listener.local_addr().unwrap(), NodeId(0));
        let get_version = |offset| StoreVersion { position: (0, offset), ..StoreVersion::default() };
        let batch = EventBatch {
            report: Json(Default::default()),
            entries: Vec::new(),
            end_time: ProtocolTime::from_nanos(SECOND),
            has_later_entries: false,
            time: None,
            store_versions: Json([(node, get_version(2))].into()),
        };
        serve_requests(listener, key, None, move |_: Request| Ok(borsh::to_vec(&batch)?));
        let (directory, config) = (tempfile::tempdir().unwrap(), Arc::new(Config::new_uniform(4, 1)));
        let layout = Layout::new(directory.path()).unwrap();
        let plan = Plan { hosts: vec![String::new()], clock: ClockMode::Wall, ..Plan::default() };
        let mut supervisor = Supervisor::create_coordinator(
            plan.create_supervisor_settings(&config),
            create_coordinator_settings(&plan, &config).unwrap(),
            1,
            Default::default(),
        );
        let (cluster, plan) =
            (ClusterSettings::new(key, address, vec![address]), SharedPlan::new(layout.clone(), plan));
        let client = ClusterClient::new(cluster, plan, &config, Arc::default()).unwrap();
        let (sender, inputs) = mpsc::channel();
        let notify_supervisor = move |input| _ = sender.send(input);
        let events =
            RemoteEvents::start(client.clone(), &layout, &config, ProtocolTime::ZERO, notify_supervisor, || 0).unwrap();
        while events.buffers.read()[0].lock().cursor.batch_index == 0 {
            sleep(POLL_INTERVAL);
        }
        client.close_connections();
        inputs.try_iter().for_each(|input| supervisor.handle_input(input, &mut Vec::new()));
        let find_loss = |offset| {
            supervisor.validate_store(node, Some(&StoreReport { version: get_version(offset), ..Default::default() }))
        };
        assert_eq!([1, 2].map(find_loss), [Some(LossCause::Outdated), None]);
    }

    fn create_buffer() -> HostBuffer {
        HostBuffer {
            queues: [(NodeId(0), VecDeque::new())].into(),
            end_time: ProtocolTime::from_nanos(10 * SECOND),
            needed_time: ProtocolTime::ZERO,
            has_later_entries: true,
            is_loss_recorded: false,
            event_gaps: EventGaps::default(),
            cursor: EventCursor { reader_id: [0; 8], batch_index: 0, time: ProtocolTime::ZERO },
            process_id: None,
        }
    }

    /// Returns what a check in slot 10 records for a lost host while the clock is in `clock_slot`.
    fn select_measurement(clock_slot: Nanos, has_gathered_entries: bool) -> Measurement {
        let mut buffer = create_buffer();
        if has_gathered_entries {
            buffer.end_time = ProtocolTime::from_nanos(clock_slot * SECOND);
            buffer.add_measurement(Measurement::NodeDown);
        }
        let table = Arc::new(ClockTable::create().unwrap());
        table.raise_time(ProtocolTime::from_nanos(clock_slot * SECOND));
        let plan =
            Plan { genesis_monotonic_time: Some(MonotonicTime::ZERO), clock_table: Some(table), ..Plan::default() };
        buffer.select_loss_measurement(&plan, SECOND)(NodeId(0))
    }

    #[test]
    fn check_of_an_old_copy_does_not_record_lost_disks_before_the_failover() {
        assert_eq!(select_measurement(13, false), Measurement::DiskLost(NodeId(0)));
        assert_eq!(select_measurement(100, false), Measurement::NodeUnobserved(NodeId(0)));
    }

    #[test]
    fn nodes_of_a_lost_host_are_unobserved_from_the_first_slot_whose_events_are_missing() {
        let expected = [Measurement::DiskLost(NodeId(0)), Measurement::NodeUnobserved(NodeId(0))];
        for (slot_end, expected_count) in [(10 * SECOND, 1), (11 * SECOND, 2)] {
            let mut buffer = create_buffer();
            assert_eq!(
                buffer.record_loss(&Plan::default(), ProtocolTime::from_nanos(slot_end), SECOND),
                expected[..expected_count]
            );
            assert_eq!(buffer.queues[&NodeId(0)].len(), 2 - expected_count);
        }
    }

    #[test]
    fn disks_of_a_silent_host_are_unreadable_in_each_slot_before_its_nodes_are_unobserved() {
        let plan = Plan { clock: ClockMode::Wall, ..Plan::default() };
        let expected = [Measurement::DiskLost(NodeId(0)), Measurement::DiskUnreadable(NodeId(0))];
        let losses = [9, 10, 11]
            .map(|second| create_buffer().list_repeated_losses(&plan, ProtocolTime::from_nanos(second * SECOND)));
        assert_eq!(losses, [&expected[..], &expected, &[]]);
    }

    #[test]
    fn host_that_is_lost_while_the_check_catches_up_is_not_backdated() {
        assert_eq!(select_measurement(100, true), Measurement::DiskUnreadable(NodeId(0)), "the loss is backdated");
    }

    #[test]
    fn loss_of_a_host_after_the_checked_slot_states_its_own_slot() {
        let (config, node) = (Config::new_uniform(4, 1), NodeId(0));
        let get_start = |slot| config.get_slot_start(Slot(slot));
        let future_loss = |slot| Measurement::FutureDiskLoss { node, slot: Slot(slot) };
        // The check is in slot 7, and the clock in slot 9. Only the protocol clock lists the host as lost.
        for (moved_at, end_slot, expected) in [
            (Some(Some(get_start(10))), 7, future_loss(10)),
            (Some(Some(get_start(8))), 7, future_loss(8)),
            (Some(Some(get_start(8) - 1)), 7, Measurement::DiskLost(node)),
            (Some(None), 7, future_loss(9)),
            (None, 8, future_loss(8)),
            (None, 7, Measurement::DiskLost(node)),
        ] {
            let table = Arc::new(ClockTable::create().unwrap());
            table.raise_time(get_start(9));
            let mut plan = match moved_at {
                Some(_) => Plan {
                    genesis_monotonic_time: Some(MonotonicTime::ZERO),
                    clock_table: Some(table),
                    ..Plan::default()
                },
                None => Plan { clock: ClockMode::Wall, ..Plan::default() },
            };
            plan.membership.lost_hosts.extend(moved_at.map(|time| (1, time)));
            let mut buffer = HostBuffer { end_time: get_start(end_slot), ..create_buffer() };
            let measurements = buffer.take_loss_measurements(&plan, 1, get_start(8), &config);
            assert_eq!(measurements[0], expected, "{moved_at:?}, {end_slot}");
            assert_eq!(measurements.contains(&Measurement::DiskLost(node)), expected == Measurement::DiskLost(node));
        }
    }
}
