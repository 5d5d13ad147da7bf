//! Sorts the nodes' log entries into the checker's batches, on several threads.

use rayon::prelude::*;
use slotsim_node::{LogEntry, LogItem};
use slotsim_results::{EventCollector, Measurement, Recorder};
use slotsim_types::{Config, NodeId};
use xxhash_rust::xxh3::xxh3_64;

const MIN_GROUP_NODE_COUNT: usize = 256;
const MAX_GROUP_COUNT: usize = 32;

/// A node always belongs to one group, because a collector keeps the order of each node's entries.
struct NodeGroup {
    collector: EventCollector,
    entries: Vec<(NodeId, LogEntry)>,
}

impl NodeGroup {
    /// Returns the digest of the events.
    fn record_entries(&mut self) -> u64 {
        let (mut digest, mut bytes) = (0u64, Vec::new());
        for (node, LogEntry { time, item }) in self.entries.drain(..) {
            match item {
                LogItem::Event(event) => {
                    bytes.clear();
                    borsh::to_writer(&mut bytes, &(node, time, &event)).expect("writing to a Vec cannot fail");
                    digest = digest.wrapping_add(xxh3_64(&bytes));
                    self.collector.record_event(node, time, &event)
                }
                LogItem::Measurement(Measurement::Traffic { byte_count, message_count }) => {
                    self.collector.record_traffic(node, time, byte_count, message_count)
                }
                LogItem::Measurement(measurement) => self.collector.record_measurement(time, measurement),
            }
        }
        digest
    }
}

pub struct EventSink {
    groups: Vec<NodeGroup>,
    collector: EventCollector,
    digest: u64,
}

impl EventSink {
    pub fn new(recorder: &Recorder) -> EventSink {
        EventSink::with_collectors(&recorder.get_options().config, || recorder.create_collector())
    }

    pub fn with_collectors(config: &Config, create_collector: impl Fn() -> EventCollector) -> EventSink {
        let count = config.get_node_count() / MIN_GROUP_NODE_COUNT;
        let create_group = |_| NodeGroup { collector: create_collector(), entries: Vec::new() };
        let groups = (0..count.clamp(1, MAX_GROUP_COUNT)).map(create_group).collect();
        EventSink { groups, collector: create_collector(), digest: 0 }
    }

    pub fn add_entry(&mut self, node: NodeId, entry: LogEntry) {
        let index = node.as_usize() % self.groups.len();
        self.groups[index].entries.push((node, entry));
    }

    /// Returns the collector, which has every added entry.
    pub fn get_collector(&mut self) -> &mut EventCollector {
        if self.groups.iter().any(|group| !group.entries.is_empty()) {
            let digests = self.groups.par_iter_mut().map(NodeGroup::record_entries);
            self.digest = self.digest.wrapping_add(digests.reduce(|| 0, u64::wrapping_add));
            self.groups.iter_mut().for_each(|group| self.collector.merge_from(&mut group.collector));
        }
        &mut self.collector
    }

    /// Returns a digest of the events since the previous call, in any order. The inputs decide those, whereas measurements
    /// may depend on the host.
    pub fn take_digest(&mut self) -> u64 {
        self.get_collector();
        std::mem::take(&mut self.digest)
    }
}
