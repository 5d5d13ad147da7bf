//! Derives the entries of `unplanned_failures` from the generations that have replayed.

use std::collections::{BTreeMap, BTreeSet};

use slotsim_control::plan::MIN_STALL_DURATION;
use slotsim_results::{FailureKind, ReplayedFailure};
use slotsim_supervisor::{Failure, Lineage, LossCause};
use slotsim_types::{Bitmap, Nanos, NodeId, ProtocolTime};

/// Lists the failures that the generations after `generation_number` have replayed. The clock had reached `time`, and then
/// stood for `wall_time_lost`. Hosts are named only if the run `has_hosts`.
pub fn list_replayed_failures(
    lineage: &Lineage,
    generation_number: u64,
    (time, wall_time_lost): (ProtocolTime, Nanos),
    has_hosts: bool,
) -> Vec<ReplayedFailure> {
    let (mut node_hosts, mut failures) = (lineage.node_hosts.clone(), Vec::new());
    let mut stall_time = None;
    for [(previous, _), (generation, start)] in lineage.generations.array_windows().rev() {
        start.moves.iter().for_each(|node_move| node_hosts[node_move.node.as_usize()] = node_move.from_host);
        if generation.id.number <= generation_number || start.get_replay().is_none() {
            continue;
        }
        let iter_nodes = |hosts: BTreeSet<usize>| {
            (0..).map(NodeId).zip(&node_hosts).filter_map(move |(node, host)| hosts.contains(host).then_some(node))
        };
        let mut groups = BTreeMap::<_, Bitmap>::new();
        if previous.coordinator != generation.coordinator {
            groups.insert((FailureKind::Resume, None), iter_nodes(start.restarted_hosts.clone()).collect());
        }
        let restarted_nodes = iter_nodes(start.restarted_hosts.clone())
            .filter(|node| previous.coordinator == generation.coordinator && !start.losses.contains_key(node));
        let failed_nodes = start.failures.iter().filter_map(|failure| match *failure {
            Failure::NodeKilled(node) | Failure::NodeFailed(node) | Failure::NodeCrashed(node) => {
                Some((FailureKind::NodeExit, node))
            }
            Failure::NodeHung(node) => Some((FailureKind::NodeTimeout, node)),
            Failure::ReplayDiffers(_) | Failure::ReplayFailed(_) | Failure::ScheduleMismatch => None,
        });
        let lost_nodes = start
            .losses
            .iter()
            .filter(|(_, cause)| **cause != LossCause::Moved)
            .map(|(&node, _)| (FailureKind::HostLost, node));
        for (kind, node) in
            restarted_nodes.map(|node| (FailureKind::HostRestart, node)).chain(failed_nodes).chain(lost_nodes)
        {
            groups.entry((kind, has_hosts.then_some(node_hosts[node.as_usize()] as u32))).or_default().insert(node);
        }
        let time = time.min(start.time).max(ProtocolTime::ZERO);
        if start.failures.is_empty() && start.moves.is_empty() && !start.placement.is_planned {
            stall_time = Some(time);
        }
        let groups = groups.into_iter().rev();
        failures.extend(groups.map(|((kind, host), nodes)| ReplayedFailure {
            time,
            kind,
            host,
            nodes,
            wall_time_lost,
        }));
    }
    // A host that was silent for the failover timeout returns through a replay, although none of its processes has ended.
    if failures.is_empty() && wall_time_lost >= MIN_STALL_DURATION.as_nanos() as Nanos {
        let (kind, host, nodes) = (FailureKind::Stall, None, Bitmap::default());
        failures.extend(stall_time.map(|time| ReplayedFailure { time, kind, host, nodes, wall_time_lost }));
    }
    failures.reverse();
    failures
}

#[cfg(test)]
mod tests {
    use slotsim_supervisor::{Generation, GenerationId, NodeMove, Start, StartMode};

    use super::*;

    #[test]
    fn long_wait_that_ends_with_a_replay_and_no_failed_process_is_a_stall() {
        let replay = Start {
            time: ProtocolTime::from_nanos(9),
            mode: StartMode::Replay(Default::default()),
            ..Start::default()
        };
        let generations = (1..).zip([Start::default(), replay]).map(|(number, start)| {
            (Generation { id: GenerationId { number, id: 0 }, ..Generation::default() }.into(), start.into())
        });
        let lineage = Lineage { generations: generations.collect(), node_hosts: vec![0] };
        for (seconds, expected) in [(1, vec![]), (6, vec![FailureKind::Stall])] {
            let failures = list_replayed_failures(
                &lineage,
                0,
                (ProtocolTime::from_nanos(9), seconds * slotsim_types::SECOND),
                false,
            );
            assert_eq!(Vec::from_iter(failures.iter().map(|failure| failure.kind)), expected);
        }
    }

    #[test]
    fn each_replayed_failure_is_listed_once_with_the_host_that_had_its_nodes() {
        use FailureKind::*;
        let replay = Start {
            time: ProtocolTime::from_nanos(9),
            mode: StartMode::Replay(Default::default()),
            ..Start::default()
        };
        let moves = vec![NodeMove { node: NodeId(1), from_host: 1, to_host: 0 }];
        let starts = [
            (1, Start::default()),
            (
                1,
                Start {
                    failures: [Failure::NodeHung(NodeId(1))].into(),
                    restarted_hosts: [0].into(),
                    ..replay.clone()
                },
            ),
            (1, Start { losses: [(NodeId(1), LossCause::HostSilent)].into(), moves, ..replay.clone() }),
            (1, Start { restarted_hosts: [0].into(), ..Start::default() }),
            (2, Start { restarted_hosts: [0].into(), ..replay }),
        ];
        let generations = (1..).zip(starts).map(|(number, (coordinator, start))| {
            (
                Generation { id: GenerationId { number, id: 0 }, coordinator, ..Generation::default() }.into(),
                start.into(),
            )
        });
        let lineage = Lineage { generations: generations.collect(), node_hosts: vec![0, 0] };
        let expected = [
            (NodeTimeout, Some(1), vec![1]),
            (HostRestart, Some(0), vec![0]),
            (HostLost, Some(1), vec![1]),
            (Resume, None, vec![0, 1]),
        ];
        for (generation_number, first_index) in [(0, 0), (2, 2), (5, 4)] {
            let failures =
                list_replayed_failures(&lineage, generation_number, (ProtocolTime::from_nanos(5), 7), true).into_iter();
            let failures = failures.map(|it| (it.kind, it.host, Vec::from_iter(it.nodes.iter().map(|node| node.0))));
            assert_eq!(Vec::from_iter(failures), expected[first_index..]);
        }
    }
}
