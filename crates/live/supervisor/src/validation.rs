//! The one validation of stores, and the one count of losses.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use slotsim_types::{Nanos, NodeId};

use crate::cause::{Cause, HostLosses};
use crate::entry::{LossCause, NodeMove, Restart};
use crate::message::SealedHost;
use crate::settings::{CoordinatorSettings, HostIndex, Settings};
use crate::state::LogState;
use crate::store::{StoreReport, StoreVersions};

/// Returns why the `store` of `node` counts as lost, if it does.
pub(crate) fn validate_store(
    state: &LogState,
    records: &[&StoreVersions],
    node: NodeId,
    store: Option<&StoreReport>,
) -> Option<LossCause> {
    let Some(&StoreReport { version, is_damaged, .. }) = store else { return Some(LossCause::Absent) };
    let mut recorded_versions = records.iter().filter_map(|versions| versions.get(&node));
    let is_behind_record = recorded_versions.any(|it| version < *it && state.is_in_lineage(it.generation));
    let was_replaced = state.loss_generations.get(&node).is_some_and(|&lost_in| version.generation < lost_in);
    if !state.is_in_lineage(version.generation) {
        Some(LossCause::Foreign)
    } else if is_behind_record || was_replaced {
        Some(LossCause::Outdated)
    } else {
        is_damaged.then_some(LossCause::Damaged)
    }
}

/// The result of validating every store of a run.
#[derive(Default)]
pub(crate) struct Assessment {
    pub start_time: Nanos,
    pub node_hosts: Vec<HostIndex>,
    pub losses: HostLosses,
    members: BTreeSet<HostIndex>,
    restarted_hosts: BTreeSet<HostIndex>,
    unrepaired_nodes: BTreeSet<NodeId>,
    /// The nodes of returning hosts that have not been `ready` since, while the wall clock runs on other hosts.
    returning_nodes: BTreeSet<NodeId>,
}

pub(crate) enum Verdict {
    Restart,
    /// The nodes may restart if these validators have enough shards.
    CheckShards(BTreeSet<NodeId>),
    /// On the wall clock: too many validators return at once to join the running ones.
    StopAllNodes,
    Refuse(Cause),
}

impl Assessment {
    /// `state` is that of the whole log from which the generation continues.
    pub fn new(
        settings: &Settings,
        state: &LogState,
        hosts: &BTreeMap<HostIndex, Arc<SealedHost>>,
        own_records: &StoreVersions,
        &CoordinatorSettings { reached_time: evidence_time, ref declared_lost_hosts, .. }: &CoordinatorSettings,
    ) -> Result<Assessment, Cause> {
        let mut assessment = Assessment {
            node_hosts: state.lineage.node_hosts.clone(),
            members: hosts.keys().copied().collect(),
            restarted_hosts: hosts.iter().filter(|(_, host)| !host.is_running).map(|(&index, _)| index).collect(),
            ..Assessment::default()
        };
        let is_wall_clock_running = settings.is_wall_clock && assessment.restarted_hosts != assessment.members;
        let all_records = Vec::from_iter(hosts.values().map(|host| &host.recorded_versions).chain([own_records]));
        let mut reached_time = Some(state.bound);
        let previous_start_time = state.lineage.generations.last().map(|(_, restart)| restart.time);
        // The wall clock cannot wait for its bound.
        let max_time = previous_start_time.filter(|_| !settings.is_wall_clock).map(|time| time.max(state.bound));
        let is_past_bound = |time| max_time.is_some() && time > max_time;
        let mut hosts_past_bound = BTreeSet::new();
        for (node, &host_index) in (0..).map(NodeId).zip(&state.lineage.node_hosts) {
            let Some(host) = hosts.get(&host_index) else {
                if !is_wall_clock_running || declared_lost_hosts.contains(&host_index) {
                    assessment.losses.entry(host_index).or_default().insert(node, LossCause::HostSilent);
                } else {
                    // It may still run, but nothing shows that its nodes are ready.
                    assessment.unrepaired_nodes.insert(node);
                }
                continue;
            };
            // A peer may have recorded a flush that a running node has made since the inventory.
            let records = if host.is_running { &[&host.recorded_versions][..] } else { &all_records };
            let store = host.inventory.stores.get(&node);
            if let Some(cause) = validate_store(state, records, node, store) {
                assessment.losses.entry(host_index).or_default().insert(node, cause);
            } else if let Some(store) = store {
                reached_time = reached_time.max(store.reached_time);
                hosts_past_bound.extend(is_past_bound(store.reached_time).then_some(host_index));
                assessment.unrepaired_nodes.extend(store.is_unrepaired.then_some(node));
            }
            if is_wall_clock_running && (!host.is_running || host.inventory.unready_nodes.contains(&node)) {
                assessment.returning_nodes.insert(node);
            }
        }
        // A quorum has flushed each saved slot, on any clock.
        let is_saved_slot_absent = assessment.restarted_hosts == assessment.members
            && previous_start_time.is_some()
            && settings.saved_time > reached_time;
        if !hosts_past_bound.is_empty() || is_past_bound(evidence_time) || is_saved_slot_absent {
            return Err(Cause::OutdatedLog(hosts_past_bound));
        }
        assessment.start_time = reached_time.max(evidence_time).map_or(0, |time| time + 1);
        if assessment.start_time == 0 {
            // No clock has run yet, so the hosts may still be creating the stores.
            assessment.losses.values_mut().for_each(|nodes| nodes.retain(|_, cause| *cause != LossCause::Absent));
            assessment.losses.retain(|_, nodes| !nodes.is_empty());
        }
        if assessment.restarted_hosts.is_empty() && assessment.losses.is_empty() {
            assessment.returning_nodes.clear();
        }
        if let Some(clock_time) = hosts.values().filter_map(|host| host.inventory.clock_time).min() {
            assessment.start_time = clock_time.max(previous_start_time.unwrap_or(0));
        }
        Ok(assessment)
    }

    /// Returns false if the verdict is `Restart` whichever validators are faulty.
    pub fn needs_count(&self) -> bool {
        !self.losses.is_empty() || !self.returning_nodes.is_empty()
    }

    /// Decides whether the fault model still holds. `faulty_validators` are those that the experiment makes faulty.
    pub fn count_losses(&self, settings: &Settings, faulty_validators: &BTreeSet<NodeId>) -> Verdict {
        let mut unusable_nodes = faulty_validators | &self.unrepaired_nodes;
        unusable_nodes.extend(self.losses.values().flat_map(BTreeMap::keys));
        let count_validators = |nodes: &BTreeSet<_>| nodes.iter().filter(|&&node| settings.is_validator(node)).count();
        let (count, limit) = (count_validators(&unusable_nodes), settings.get_witness_threshold() - 1);
        let has_lost_validator = self.losses.values().flatten().any(|(&node, _)| settings.is_validator(node));
        if has_lost_validator && count > limit {
            Verdict::Refuse(Cause::TooManyLosses { count, limit, losses: self.losses.clone() })
        } else if !self.returning_nodes.is_empty()
            && count_validators(&(&unusable_nodes | &self.returning_nodes)) > limit
        {
            Verdict::StopAllNodes
        } else if has_lost_validator {
            let validators = (0..settings.validator_count).map(NodeId).filter(|node| !unusable_nodes.contains(node));
            Verdict::CheckShards(
                validators.filter(|it| self.members.contains(&self.node_hosts[it.as_usize()])).collect(),
            )
        } else {
            Verdict::Restart
        }
    }

    pub fn create_restart(&self, settings: &Settings) -> Restart {
        let mut losses = BTreeMap::from_iter(self.losses.values().flatten().map(|(&node, &cause)| (node, cause)));
        let mut moves = Vec::new();
        if settings.is_wall_clock {
            // Nodes have fixed addresses there, so they stay down until their host returns.
            losses.retain(|_, cause| *cause != LossCause::HostSilent);
        } else {
            moves = list_moves(&self.node_hosts, &self.members);
        }
        Restart { time: self.start_time, restarted_hosts: self.restarted_hosts.clone(), losses, moves }
    }
}

/// Assigns each node that no host of `members` has in `node_hosts` to the member with the fewest nodes.
fn list_moves(node_hosts: &[HostIndex], members: &BTreeSet<HostIndex>) -> Vec<NodeMove> {
    let count_nodes = |&member| (node_hosts.iter().filter(|&&host| host == member).count(), member);
    let mut node_counts: BTreeSet<_> = members.iter().map(count_nodes).collect();
    let move_node = |(node, &from_host)| {
        let (count, to_host) = node_counts.pop_first().expect("a generation has a member");
        node_counts.insert((count + 1, to_host));
        NodeMove { node, from_host, to_host }
    };
    (0..).map(NodeId).zip(node_hosts).filter(|(_, host)| !members.contains(host)).map(move_node).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_move_to_the_members_with_the_fewest_nodes() {
        let moves = list_moves(&[0, 0, 0, 1, 2, 2, 2, 2], &[0, 1].into());
        let targets = Vec::from_iter(moves.iter().map(|it| (it.node.0, it.from_host, it.to_host)));
        assert_eq!(targets, [(4, 2, 1), (5, 2, 1), (6, 2, 0), (7, 2, 1)]);
    }
}
