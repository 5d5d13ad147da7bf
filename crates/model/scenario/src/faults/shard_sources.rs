//! The validators from which a node may fetch shards outside the model.

use super::FaultSchedule;
use super::fault::{Effect, Target};
use super::node_actions::NodeFault;
use slotsim_link::{NetworkEffect, NetworkRule};
use slotsim_types::{Bitmap, Nanos, NodeId};

fn drops_every_message(rule: &NetworkRule) -> bool {
    matches!(rule.effect, NetworkEffect::Partition | NetworkEffect::Loss { parts_per_billion: 1_000_000_000.. })
}

impl FaultSchedule {
    /// Returns the validators that the faults at `time` let send a valid shard to `node` at its request.
    pub fn list_shard_sources(&self, node: NodeId, time: Nanos) -> Bitmap {
        let config = &self.context.config;
        let mut stopped_nodes = Bitmap::default();
        for occurrence in self.list_occurrences(Target::Node, time) {
            if let Effect::Node { fault: NodeFault::Crash(_) | NodeFault::Pause, nodes } = self.get_effect(&occurrence)
            {
                stopped_nodes.union_with(&nodes.iter().collect());
            }
        }
        let mut cuts = self.get_network_conditions(time).rules;
        cuts.retain(drops_every_message);
        let is_excluded = |validator| {
            stopped_nodes.contains(validator)
                || cuts.iter().any(|rule| rule.applies_to(node, validator) || rule.applies_to(validator, node))
                || self.get_validator_faults(config.get_slot_at(time), validator).false_sync
        };
        config.iter_validators().filter(|&validator| validator == node || !is_excluded(validator)).collect()
    }
}

#[cfg(test)]
mod tests {
    use crate::{Overrides, Scenario};
    use slotsim_types::{NodeId, SECOND};

    #[test]
    fn sources_exclude_validators_that_are_stopped_cut_off_or_lying() {
        for (fault, expected) in [
            ("kind = 'crash', validators = '1-2'", vec![0, 3]),
            ("kind = 'pause', validators = '3'", vec![0, 1, 2]),
            ("kind = 'false-sync', validators = '0-1'", vec![0, 2, 3]),
            ("kind = 'partition', groups = [{ validators = '0-1' }]", vec![0, 1]),
            ("kind = 'partition', groups = [{ validators = '0-1' }], one_way = true", vec![0, 1]),
            ("kind = 'partition', groups = [{ validators = '2-3' }], one_way = true", vec![0, 1]),
            ("kind = 'loss', groups = [{ validators = '2' }], amount = '100%'", vec![0, 1, 3]),
            ("kind = 'loss', groups = [{ validators = '2' }], amount = '90%'", vec![0, 1, 2, 3]),
        ] {
            let text = format!("slots = 10\nvalidators.count = 4\nfaults = [{{ {fault}, slots = '2' }}]");
            let scenario = Scenario::parse("test", &text, &Overrides::default(), &["view-merge"]).unwrap();
            let list_sources = |seconds: i64| -> Vec<u32> {
                let sources = scenario.get_fault_schedule().list_shard_sources(NodeId(0), seconds * SECOND);
                sources.iter().map(|validator| validator.0).collect()
            };
            assert_eq!([3, 4].map(list_sources), [expected, vec![0, 1, 2, 3]], "{fault}");
        }
    }
}
