//! Promise 5: every restarted honest node catches up to the same records.

use crate::{
    chain::RecordConflict, occasion::Occasion, run_history::RunHistory, timeline::node::NodeRole,
    verdict::PromiseResult, violation::ViolationKind,
};
use serde::{Deserialize, Serialize};
use slotsim_recording::{Action, Percentiles, StateAudit, compute_percentiles};
use slotsim_state::Saveable;
use slotsim_types::{Bitmap, NodeId, Slot, Statement, StatementKind};
use std::collections::BTreeMap;

/// Unless something hinders it, a validator signs this many slots after its restart (R1 to R3).
pub const RECOVERY_SLOTS: u64 = 3;
/// A node must have recovered once this many slots have been saved after its restart and after the last progress of its
/// sync. With fewer, the run ended too early to tell.
const RECOVERY_LIMIT_SLOTS: u64 = 5;
/// A run waits at most this long for those saves, because finality may have stalled.
const SYNC_TIMEOUT_SLOTS: u64 = 30;
/// A builder reports no progress while it regains its state, which takes longer the longer the run is. A run waits for it as
/// many slots as the run has, plus `SYNC_TIMEOUT_SLOTS`, and at most this many.
const MAX_STATE_WAIT_SLOTS: u64 = 1000;

const RECOVERED_STATES: &str = "recovered_states";

/// Slots from a restart.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RecoveryTimes {
    /// Until the node had reported every saved record and, if it is a builder, had the execution state.
    pub caught_up: Option<Percentiles>,
    /// Restarts that are not in `caught_up`, because the node restarted again or the run ended first.
    #[serde(default)]
    pub unfinished_count: u64,
    /// Until the first slot in which the validator could sign again.
    pub signing: Option<Percentiles>,
    /// Each restart slot whose longest `signing` time exceeds that of an unhindered recovery, with that time.
    #[serde(default)]
    pub delayed_signing: Vec<(u64, u64)>,
}

/// How many restarts took each number of slots.
#[derive(Default, Saveable)]
struct RecoveryCounts {
    caught_up: BTreeMap<u64, u64>,
    signing: BTreeMap<u64, u64>,
    /// [`RecoveryTimes::delayed_signing`], by restart slot.
    delayed_signing: BTreeMap<u64, u64>,
    /// Restarts after which the node restarted again before it had caught up.
    interrupted_count: u64,
}

impl RecoveryCounts {
    fn add_signing_time(&mut self, restart_slot: Slot, slot_count: u64) {
        *self.signing.entry(slot_count).or_default() += 1;
        if slot_count > RECOVERY_SLOTS {
            let max_slot_count = self.delayed_signing.entry(restart_slot.0).or_default();
            *max_slot_count = slot_count.max(*max_slot_count);
        }
    }
}

#[derive(Saveable)]
pub struct RecoveryChecker {
    pub result: PromiseResult,
    counts: RecoveryCounts,
    /// Of the restarted nodes that have not recovered.
    syncs: BTreeMap<NodeId, SyncProgress>,
    /// By the true slot, each new saved slot that fast clocks have put ahead of it.
    future_saved_slots: BTreeMap<Slot, Slot>,
    /// The end of each lease that a fast clock has put ahead of the true slot (V7).
    future_lease_slots: BTreeMap<NodeId, Slot>,
    /// Those leases at each validator's latest restart. It must not sign before their end (R1).
    restart_lease_slots: BTreeMap<NodeId, Slot>,
    /// The highest slot that an injected offset has made each clock show before its time.
    max_shown_slots: BTreeMap<NodeId, Slot>,
}

/// The time of a sync grows with the chain, so a sync is judged by its progress.
#[derive(Saveable)]
struct SyncProgress {
    /// The fewest records that the node has lacked since its restart.
    min_missing_count: u64,
    /// The last slot in which that count fell, but not to 0. A sync that is slower than the chain makes no progress.
    progress_slot: Option<Slot>,
}

impl RecoveryChecker {
    pub(crate) fn new() -> RecoveryChecker {
        RecoveryChecker {
            result: PromiseResult::new("restarts"),
            counts: RecoveryCounts::default(),
            syncs: BTreeMap::new(),
            future_saved_slots: BTreeMap::new(),
            future_lease_slots: BTreeMap::new(),
            restart_lease_slots: BTreeMap::new(),
            max_shown_slots: BTreeMap::new(),
        }
    }

    pub fn get_recovery_times(&self, run: &RunHistory) -> RecoveryTimes {
        let RecoveryCounts { caught_up, signing, delayed_signing, interrupted_count } = &self.counts;
        let [caught_up, signing] = [caught_up, signing]
            .map(|counts| compute_percentiles(counts.iter().map(|(&slots, &count)| (slots as f64, count))));
        let pending_count = run.timeline.nodes.iter().filter(|state| state.is_catching_up).count() as u64;
        let delayed_signing = Vec::from_iter(delayed_signing.clone());
        RecoveryTimes { caught_up, unfinished_count: interrupted_count + pending_count, signing, delayed_signing }
    }

    /// Call once the timeline has the faults of a batch.
    pub(crate) fn begin_batch(&mut self, run: &RunHistory) {
        for (&slot, validators) in run.timeline.fast_clocks.iter().flatten() {
            for validator in validators.iter() {
                let max_slot = self.max_shown_slots.entry(validator).or_default();
                *max_slot = slot.max(*max_slot);
            }
        }
    }

    /// Returns the latest slot at which a lease of `validator` can end. It signs only in slots that its clock has shown, which
    /// `clock_skew` alone can put one slot ahead, and a vote extends the lease to the next slot (V7).
    fn get_max_lease_slot(&self, run: &RunHistory, validator: NodeId) -> Slot {
        self.max_shown_slots.get(&validator).copied().unwrap_or_default().max(run.timeline.current_slot + 1) + 1
    }

    /// See [`crate::agreement::AgreementChecker::check_action`].
    #[inline]
    pub(crate) fn check_action(&mut self, run: &RunHistory, node: NodeId, role: NodeRole, action: &Action) -> bool {
        match *action {
            Action::Started { is_restart: true, saved_slot } => {
                let min_missing_count = (run.chain.saved_slot - saved_slot.0).0;
                self.syncs.insert(node, SyncProgress { min_missing_count, progress_slot: None });
                self.restart_lease_slots.extend(self.future_lease_slots.get(&node).map(|&slot| (node, slot)));
                self.counts.interrupted_count += u64::from(run.timeline.nodes[node.as_usize()].is_catching_up);
                self.result.add_examined("restarts", u64::from(role.is_honest));
            }
            Action::Attested(Statement {
                kind: kind @ (StatementKind::Prevote | StatementKind::Vote), block, ..
            }) if block.slot > run.timeline.current_slot => {
                let lease_slot = self.future_lease_slots.entry(node).or_default();
                *lease_slot = (block.slot + u64::from(kind == StatementKind::Vote)).max(*lease_slot);
            }
            // A lease is durable before its prevote is sent, so a crash can leave one without an attestation.
            Action::FutureLease(slot) => {
                _ = self.restart_lease_slots.insert(node, slot.min(self.get_max_lease_slot(run, node)))
            }
            Action::Recovered { first_slot } => {
                let state = &run.timeline.nodes[node.as_usize()];
                if let Some(restart_slot) = state.restart_slot.filter(|_| state.is_recovering) {
                    self.counts.add_signing_time(restart_slot, (first_slot - restart_slot.0).0);
                }
            }
            _ => return false,
        }
        true
    }

    /// Call after the actions of each batch.
    pub(crate) fn update_syncs(&mut self, run: &RunHistory) {
        let (current_slot, saved_slot) = (run.timeline.current_slot, run.chain.saved_slot);
        if saved_slot > self.skip_future_saves(current_slot) {
            self.future_saved_slots.insert(current_slot, saved_slot);
        }
        self.syncs.retain(|node, sync| {
            let state = &run.timeline.nodes[node.as_usize()];
            let missing_count = (run.chain.saved_slot - state.saved_slot.0).0;
            if (1..sync.min_missing_count).contains(&missing_count) {
                sync.progress_slot = Some(run.timeline.current_slot);
            }
            sync.min_missing_count = sync.min_missing_count.min(missing_count);
            !state.is_down && (state.is_catching_up || state.is_recovering)
        });
    }

    /// Returns whether the sync of an unrecovered node has progressed so recently that its verdict needs further slots.
    pub fn has_advancing_sync(&self, run: &RunHistory) -> bool {
        self.syncs.iter().any(|(&node, sync)| {
            sync.progress_slot.is_some_and(|slot| run.timeline.current_slot < slot + SYNC_TIMEOUT_SLOTS)
                && !self.is_overdue(run, node)
        })
    }

    /// Returns whether a restarted builder lacks its execution state, and the run may still wait for it.
    pub fn has_pending_state_recovery(&self, run: &RunHistory) -> bool {
        let wait_slot_count = (run.slot_count + SYNC_TIMEOUT_SLOTS).min(MAX_STATE_WAIT_SLOTS);
        run.timeline.current_slot < Slot(run.slot_count + wait_slot_count)
            && self.syncs.keys().any(|node| run.timeline.nodes[node.as_usize()].is_lagging)
    }

    /// Returns the true `slot`, or the slot that fast clocks had saved by then if that is higher.
    fn skip_future_saves(&self, slot: Slot) -> Slot {
        self.future_saved_slots.range(..=slot).next_back().map_or(slot, |(_, &saved_slot)| saved_slot.max(slot))
    }

    /// Returns whether the restarted `node` has had the time to recover.
    fn is_overdue(&self, run: &RunHistory, node: NodeId) -> bool {
        let timeline = &run.timeline;
        let limit_start_slots = [
            timeline.nodes[node.as_usize()].restart_slot,
            timeline.impaired_slot,
            timeline.queue_drop_slot,
            timeline.fsync_end_slots.get(&node).copied(),
            self.syncs.get(&node).and_then(|sync| sync.progress_slot),
        ];
        let limit_start_slots = limit_start_slots.into_iter().flatten().map(|slot| self.skip_future_saves(slot));
        let lease_slot = self.restart_lease_slots.get(&node).copied();
        limit_start_slots.chain(lease_slot).all(|slot| run.chain.saved_slot >= slot + RECOVERY_LIMIT_SLOTS)
    }

    /// Counts a node that restarted in `restart_slot`, and has caught up during the current batch.
    pub(crate) fn add_caught_up_node(&mut self, run: &RunHistory, restart_slot: Slot) {
        *self.counts.caught_up.entry((run.timeline.current_slot - restart_slot.0).0).or_default() += 1;
    }

    pub(crate) fn check_record_conflict(&mut self, run: &RunHistory, conflict: &RecordConflict) {
        if run.timeline.nodes[conflict.node.as_usize()].restart_slot.is_some() {
            let message = format!("after a restart, {}", run.describe_conflict(conflict));
            self.result.add_violation(ViolationKind::ConflictingRecord, conflict.found.slot, message);
        }
    }

    /// Requires every restarted honest node that is up at the end to have reported every saved slot of the run, and to sign.
    pub(crate) fn check_restarted_nodes(&mut self, run: &RunHistory) {
        for (node, state) in run.timeline.iter_honest_nodes().filter(|(_, state)| !state.is_down) {
            let Some(restart_slot) = state.restart_slot else { continue };
            let name = run.describe_node(node);
            if let Some(defect) = run.describe_missing_records(node) {
                self.add_unrecovered_node(run, node, restart_slot, &defect);
            } else if state.is_recovering {
                self.add_unrecovered_node(run, node, restart_slot, &format!("{name} did not sign again"));
            } else if state.is_catching_up && state.is_lagging {
                // The time of a replay grows with the history, so no fixed limit makes this a violation.
                let message = format!("{name} had not regained its execution state when the run ended");
                self.result.add_missing_data(restart_slot, message);
            } else {
                self.result.add_examined("caught_up_nodes", 1);
            }
        }
        self.result.add_examined("caught_up_nodes", 0);
    }

    fn add_unrecovered_node(&mut self, run: &RunHistory, node: NodeId, restart_slot: Slot, defect: &str) {
        let timeline = &run.timeline;
        let message =
            format!("{defect} after its restart in slot {restart_slot}{}", timeline.describe_overload(restart_slot));
        if self.is_overdue(run, node) {
            self.result.add_violation(ViolationKind::NodeNotRecovered, restart_slot, message);
        } else {
            let has_progressed = self.syncs.get(&node).is_some_and(|sync| sync.progress_slot.is_some());
            let hint = if has_progressed { "; its sync needs more extra_slots" } else { "" };
            self.result.add_missing_data(restart_slot, message + hint);
        }
    }

    pub(crate) fn has_recovered_state(&self) -> bool {
        self.result.examined.contains_key(RECOVERED_STATES)
    }

    pub(crate) fn add_unread_state(&mut self, run: &RunHistory, unread: &Bitmap) {
        let message = format!("the disks of {} validators could not be read to recover the state", unread.len());
        self.result.add_missing_data(run.chain.saved_slot, message);
    }

    /// Checks the attempt to recover the final state, which `occasion` dates.
    pub(crate) fn check_state_audit(&mut self, run: &RunHistory, audit: &StateAudit, occasion: Occasion) {
        match audit.base_slot {
            Some(_) => self.result.add_examined(RECOVERED_STATES, 1),
            // Only version 0.2.0 deletes shards without a snapshot. Its resumed run has none for the first slots.
            None if !audit.has_snapshot
                && run.timeline.count_validators(|_, state| state.has_lost_disk_since(Default::default())) == 0 => {}
            None => self.result.add_violation(
                ViolationKind::StateLost,
                run.chain.saved_slot,
                format!("state lost: no snapshot and later payloads on the validators' disks rebuilt it {occasion}"),
            ),
        }
    }
}
