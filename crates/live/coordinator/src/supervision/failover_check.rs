//! Decides on a thread of its own whether a failover is safe, because that reads the whole schedule and many shards.

use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::Result;
use slotsim_control::bundle::ClusterSettings;
use slotsim_control::failover::{check_faulty_count, list_scheduled_faulty_validators, list_unrepaired_nodes};
use slotsim_control::layout::iter_nodes;
use slotsim_control::plan::{HostState, Plan};
use slotsim_scenario::Scenario;
use slotsim_types::{Bitmap, Config, Nanos};

use super::shard_audit::{check_holders, list_proven_payloads};
use crate::remote::ShardAuditClient;

/// A refused failover is checked again after this time, because a read may have failed only once.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// The facts for which the result of a check holds.
#[derive(Clone, PartialEq)]
pub struct FailoverCase {
    plan_revision: u64,
    /// The hosts that would remain, each with its process.
    process_ids: Vec<(usize, u64)>,
    unrepaired_nodes: Bitmap,
    /// `unrepaired_nodes` reflects the disk faults before this time.
    report_time: Nanos,
}

impl FailoverCase {
    pub fn new(config: &Config, plan: &Plan, states: &[HostState], members: &[usize]) -> FailoverCase {
        let report_time = members.iter().map(|&index| states[index].time).min().unwrap_or(0);
        let mut unrepaired_nodes: Bitmap = plan.membership.iter_moving_nodes(report_time).collect();
        for &index in members {
            unrepaired_nodes.union_with(&list_unrepaired_nodes(config, plan, index, &states[index]));
        }
        FailoverCase {
            plan_revision: plan.revision,
            process_ids: members.iter().map(|&index| (index, states[index].process_id)).collect(),
            unrepaired_nodes,
            report_time,
        }
    }

    fn check_safety(&self, config: &Config, scenario: &Scenario, plan: &Plan, cluster: &ClusterSettings) -> Result<()> {
        let node_hosts = plan.list_node_hosts(config);
        let is_member = |host_index| self.process_ids.iter().any(|&(index, _)| index == host_index);
        let remaining_nodes: Bitmap =
            iter_nodes(config).filter(|node| is_member(node_hosts[node.as_usize()])).collect();
        let validators: Bitmap = config.iter_validators().collect();
        let mut faulty =
            list_scheduled_faulty_validators(config, &plan.create_fault_schedule(scenario)?, self.report_time);
        faulty.union_with(&validators.subtract(&remaining_nodes.subtract(&self.unrepaired_nodes)));
        check_faulty_count(config, &faulty)?;
        let mut stores = ShardAuditClient::new(cluster, node_hosts);
        let payloads = list_proven_payloads(config, &mut stores, &remaining_nodes)?;
        check_holders(config, &mut stores, &validators.subtract(&faulty), &payloads)
    }
}

pub struct FailoverCheck {
    config: Arc<Config>,
    scenario: Scenario,
    running: Option<(FailoverCase, JoinHandle<Result<()>>)>,
    /// The latest refusal, and its time.
    refusal: Option<(String, Duration)>,
}

impl FailoverCheck {
    pub fn new(config: Arc<Config>, scenario: Scenario) -> FailoverCheck {
        FailoverCheck { config, scenario, running: None, refusal: None }
    }

    pub fn is_running(&self) -> bool {
        self.running.is_some()
    }

    pub fn get_refusal(&self) -> Option<&str> {
        self.refusal.as_ref().map(|(cause, _)| cause.as_str())
    }

    /// Returns true if the failover that is `due` has just been found safe. `now` is the reading of a stopwatch.
    pub fn poll_approval(&mut self, due: Option<(FailoverCase, &ClusterSettings)>, plan: &Plan, now: Duration) -> bool {
        let finished = self.running.take_if(|(_, thread)| thread.is_finished());
        let Some((case, cluster)) = due else { return false };
        if let Some((_, thread)) = finished.filter(|(checked_case, _)| *checked_case == case) {
            let result = thread.join().expect("the check of a failover does not panic");
            self.refusal = result.err().map(|error| (format!("{error:#}"), now));
            return self.refusal.is_none();
        }
        if self.running.is_none() && self.refusal.as_ref().is_none_or(|&(_, time)| now - time >= RETRY_INTERVAL) {
            let (config, scenario, plan, cluster) =
                (self.config.clone(), self.scenario.clone(), plan.clone(), cluster.clone());
            self.running =
                Some((case.clone(), thread::spawn(move || case.check_safety(&config, &scenario, &plan, &cluster))));
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use slotsim_clock::ClockTable;
    use slotsim_types::SECOND;

    use super::*;
    use slotsim_control::setup::{create_unkeyed_config, parse_scenario};

    #[test]
    fn nodes_of_a_restored_host_count_as_unrepaired_before_its_first_epoch() {
        let config = create_unkeyed_config(&parse_scenario("validators.count = 8\nbuilders.count = 1").unwrap());
        let table = Arc::new(ClockTable::create().unwrap());
        table.raise_time(60 * SECOND);
        let hosts = vec![String::new(); 4];
        let plan = Plan { hosts, genesis_monotonic_time: Some(0), clock_table: Some(table), ..Plan::default() };
        for (inherited_time_bound, expected) in
            [(Some(30 * SECOND), vec![1, 5]), (Some(60 * SECOND), vec![]), (None, vec![])]
        {
            let mut states = vec![HostState::default(); 4];
            states[1].inherited_time_bound = inherited_time_bound;
            let case = FailoverCase::new(&config, &plan, &states, &[0, 1, 2]);
            assert_eq!(Vec::from_iter(case.unrepaired_nodes.iter().map(|node| node.0)), expected);
        }
    }
}
