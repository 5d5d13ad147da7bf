//! A seeded simulation of the supervisors of one run under overlapping failures.
//!
//! `SEEDS=0..1000000` selects the histories. With a single one, such as `SEEDS=7..8`, it prints a trace.

mod checker;
mod checkpoints;
mod driver;
mod elastic_scenarios;
mod elasticity;
mod failures;
mod history;
mod machine;
mod nodes;
mod packet_loss_scenarios;
mod recovery_checker;
mod replay_scenarios;
mod scenarios;
mod scripting;
mod takeover_scenarios;
mod world;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::LazyLock;

use rayon::prelude::*;
use slotsim_supervisor::LossCause;

use crate::checker::Excess;
use crate::history::{Outcome, Traffic, run_elastic_history, run_history};
use crate::world::World;

static SEEDS: LazyLock<Range<u64>> = LazyLock::new(|| {
    let seeds = std::env::var("SEEDS").unwrap_or("0..2000".into());
    let (start, end) = seeds.split_once("..").expect("SEEDS is START..END");
    start.parse().unwrap()..end.parse().unwrap()
});

fn is_traced() -> bool {
    SEEDS.end - SEEDS.start == 1
}

#[test]
fn random_histories_keep_every_property() {
    check_histories(|seed| run_history(seed, Traffic::LinkProbes));
}

#[test]
fn elastic_histories_keep_every_property() {
    let totals = check_histories(|seed| run_elastic_history(seed, Traffic::LinkProbes));
    assert!(is_traced() || 4 * totals["planned generations"] > SEEDS.clone().count(), "too few nodes have moved");
}

/// Returns the totals of all histories.
fn check_histories(run_history: fn(u64) -> (Outcome, World)) -> BTreeMap<String, usize> {
    let run_seed = |seed| {
        let (outcome, world) = std::panic::catch_unwind(|| run_history(seed)).map_err(|_| seed)?;
        let restarts = || world.checker.lineage.generations.iter().map(|(_, restart)| restart);
        Ok(BTreeMap::from([
            (format!("{outcome:?}"), 1),
            ("generations".into(), restarts().count()),
            ("generations with losses".into(), restarts().filter(|it| !it.losses.is_empty()).count()),
            ("generations with moves".into(), restarts().filter(|it| !it.moves.is_empty()).count()),
            (
                "planned generations".into(),
                restarts().filter(|it| it.losses.values().any(|it| *it == LossCause::Moved)).count(),
            ),
            ("replays".into(), restarts().filter(|it| it.get_replay().is_some()).count()),
            ("checkpoints".into(), world.checker.recoveries.complete_checkpoints.len()),
            ("disturbed histories".into(), usize::from(world.checker.recoveries.last_restart.is_some())),
            ("takeovers".into(), world.takeover_count),
            ("inputs".into(), world.checker.inputs.len()),
            ("excused histories".into(), usize::from(matches!(outcome, Outcome::LeftFaultModel(_)))),
            ("branch points".into(), world.checker.branch_point_count),
            ("records".into(), world.checker.published_count),
        ]))
    };
    let add_counts = |mut totals: BTreeMap<String, usize>, counts: BTreeMap<_, _>| {
        counts.into_iter().for_each(|(name, count)| *totals.entry(name).or_default() += count);
        Ok(totals)
    };
    let result = SEEDS.clone().into_par_iter().map(run_seed).try_reduce(BTreeMap::new, add_counts);
    let totals = result.unwrap_or_else(|seed: u64| panic!("repeat the failed history with SEEDS={seed}..{}", seed + 1));
    println!("{totals:#?}");
    let running_count = totals.get(&format!("{:?}", Outcome::Running)).copied().unwrap_or(0);
    assert!(is_traced() || 2 * running_count > SEEDS.clone().count(), "most histories must recover");
    assert!(is_traced() || 10 * totals["excused histories"] < SEEDS.clone().count(), "too many histories are excused");
    assert!(is_traced() || 2 * totals["branch points"] > SEEDS.clone().count(), "too few branch points were checked");
    totals
}

/// Every log is an old copy from before a failover, and the build has changed.
#[test]
fn restart_counts_the_later_stores_of_moved_nodes() {
    for seed in [102_732, 318_236, 678_216] {
        assert_eq!(run_history(seed, Traffic::Basic).0, Outcome::Refused, "seed {seed}");
    }
}

#[test]
fn long_replay_on_the_last_host_ends_within_the_timeout() {
    let outcomes = [212_075, 337_254, 304_835].map(|seed| run_history(seed, Traffic::Basic).0);
    assert_eq!(outcomes, [Outcome::Running, Outcome::Running, Outcome::Refused]);
}

/// `--lost-hosts` names two of three hosts, which run with another coordinator.
#[test]
fn timeline_without_the_declared_hosts_may_start_before_theirs() {
    assert_eq!(run_history(417_505, Traffic::Basic).0, Outcome::LeftFaultModel(Excess::LogLost));
}

/// The build changes when one voter has accepted the failover.
#[test]
fn accepted_failover_counts_as_a_lost_host() {
    assert_eq!(run_history(610_854, Traffic::Basic).0, Outcome::Refused);
}

/// The leaving host has one validator, which the tolerance of the balance would let it keep.
#[test]
fn leaving_host_hands_over_its_last_node() {
    assert_eq!(run_elastic_history(25, Traffic::Clients).0, Outcome::Running);
}

/// The log of the only voter is restored to before a checkpoint's completion, and the build changes.
#[test]
fn restart_keeps_a_rebuilt_store_after_the_log_is_restored() {
    run_history(59_553, Traffic::Clients);
}

/// A replay differs after that of a planned move has ended on every host.
#[test]
fn moved_nodes_do_not_return_after_every_host_has_finished_the_replay() {
    run_elastic_history(4081, Traffic::LinkProbes);
}

/// A host restarts while a standby waits for a majority of the log.
#[test]
fn restart_of_a_host_does_not_renew_the_timeout_of_a_standby() {
    assert_eq!(run_elastic_history(64_846, Traffic::LinkProbes).0, Outcome::Refused);
}

/// Every voter's log is restored to before a generation with two new hosts. The adopted log has the join of both.
#[test]
fn resume_asks_every_host_that_has_joined_in_the_adopted_log() {
    run_elastic_history(269_164, Traffic::Clients);
}
