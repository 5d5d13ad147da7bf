//! Tells the user what the start of a generation has changed.

use std::collections::BTreeSet;

use slotsim_control::plan::Plan;
use slotsim_supervisor::{Lineage, LossCause, RestartCause, StartMode};

use crate::options::Notification::{self, Notice, Warning};
use slotsim_types::ProtocolTime;

/// Describes the last generation of `lineage`.
pub fn describe_start(plan: &Plan, lineage: &Lineage) -> Vec<Notification> {
    let Some(((generation, start), earlier)) = lineage.generations.split_last() else { return Vec::new() };
    let (previous, mut messages) = (earlier.last().map(|(generation, _)| generation), Vec::new());
    if let StartMode::Restart(cause) = &start.mode
        && start.time > ProtocolTime::ZERO
        && *cause != RestartCause::NoReplay
    {
        messages.push(Warning(format!("every node restarts from its disk, which disturbs the run, because {cause}")));
    }
    for &index in generation.members.keys().filter(|&&index| index >= plan.hosts.len().max(1)) {
        let is_new = previous.is_none_or(|it| !it.members.contains_key(&index));
        messages.extend(is_new.then(|| Notice(format!("{} has joined", plan.get_host_name(index)))));
    }
    for index in BTreeSet::from_iter(start.moves.iter().map(|it| it.from_host)) {
        let (name, count) = (plan.get_host_name(index), start.moves.iter().filter(|it| it.from_host == index).count());
        messages.push(match (start.placement.is_planned, generation.members.contains_key(&index)) {
            (false, true) => Notice(format!("{name} returns {count} of its nodes to their previous hosts")),
            (false, false) => Warning(format!("{name} is lost; its nodes start on the other hosts")),
            (true, _) => Notice(format!("{name} hands {count} of its nodes to other hosts")),
        });
    }
    let has_left =
        |index: &&usize| !generation.members.contains_key(index) && generation.excluded_hosts.contains(index);
    for &index in previous.iter().flat_map(|it| it.members.keys()).filter(has_left) {
        let name = plan.get_host_name(index);
        if start.placement.is_planned {
            messages.push(Notice(format!("{name} has handed over its nodes, and leaves")));
        } else if start.moves.iter().all(|it| it.from_host != index) {
            messages.push(Warning(format!("{name} is lost; it had no nodes")));
        }
    }
    let losses = start.losses.iter().filter(|(_, cause)| !matches!(cause, LossCause::HostSilent | LossCause::Moved));
    for (index, cause) in BTreeSet::from_iter(losses.map(|(node, cause)| (lineage.node_hosts[node.as_usize()], cause)))
    {
        messages.push(Warning(format!("data of {} is {cause}, and counts as a lost disk", plan.get_host_name(index))));
    }
    messages
}
