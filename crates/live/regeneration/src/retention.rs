//! Keeps the expired shards that a lagging validator still holds, because a rebuild of its store would need them.

use crate::catalog::CatalogIndex;
use slotsim_types::{Config, ProtocolTime, Slot};
use std::collections::BTreeSet;

/// A validator also has the shards of the blocks that it has not committed yet.
const UNCOMMITTED_SLOT_COUNT: u64 = 4;

/// The first and the last slot of which each validator may hold a shard.
pub type CustodyWindows = BTreeSet<(Slot, Slot)>;

fn list_windows(config: &Config, index: &CatalogIndex) -> CustodyWindows {
    let archives = index.nodes.iter().filter(|(node, _)| config.is_validator(**node)).map(|(_, archive)| archive);
    archives
        .map(|it| (config.get_custody_start(it.tip_slot, it.snapshot_slot), it.tip_slot + UNCOMMITTED_SLOT_COUNT))
        .collect()
}

#[derive(Default)]
pub struct Retention {
    /// Those of this host, at the time of each checkpoint from which a replay may start.
    checkpoint_windows: Vec<(ProtocolTime, CustodyWindows)>,
    /// Those of every host; `None` until all have answered once.
    run_windows: Option<CustodyWindows>,
}

impl Retention {
    pub fn add_checkpoint(&mut self, time: ProtocolTime, config: &Config, index: &CatalogIndex) {
        self.checkpoint_windows.push((time, list_windows(config, index)));
    }

    pub fn discard_checkpoints(&mut self, oldest_time: ProtocolTime) {
        self.checkpoint_windows.retain(|(time, _)| *time >= oldest_time);
    }

    pub fn list_host_windows(&self, config: &Config, index: &CatalogIndex) -> CustodyWindows {
        let earlier_windows = self.checkpoint_windows.iter().flat_map(|(_, windows)| windows.iter().copied());
        earlier_windows.chain(list_windows(config, index)).collect()
    }

    /// The latest window gets no end, so that `windows` stay safe however old they become.
    pub fn set_run_windows(&mut self, mut windows: CustodyWindows) {
        windows.extend(windows.last().map(|&(first_slot, _)| (first_slot, Slot(u64::MAX))));
        self.run_windows = Some(windows);
    }

    /// Returns whether any validator may hold a shard from `first_slot` to `last_slot`.
    pub fn is_in_custody(&self, first_slot: Slot, last_slot: Slot) -> bool {
        self.run_windows.as_ref().is_none_or(|windows| windows.iter().any(|it| it.0 <= last_slot && first_slot <= it.1))
    }
}
