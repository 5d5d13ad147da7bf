//! Estimates the threads of a host. `journal/bugs/preflight/field-preflight-undercounts-threads.md` has the measurements.

use slotsim_clock::ClockMode;
use slotsim_switch::count_workers;

/// On the protocol clock a node has its event loop, its API and its store.
const THREADS_PER_NODE: f64 = 3.0;
const WALL_CLOCK_THREADS_PER_NODE: f64 = 7.0;
/// A node that serves requests adds three rebuilds, a spill, a sync of the journal and one of its event log.
const THREADS_PER_SERVING_NODE: f64 = 6.0;
/// A builder adds a prover, a commit of transfers, a read barrier and a search of the input log.
const THREADS_PER_BUILDER: f64 = 4.0;
/// The nodes of a host that serve requests at one time. The run's probe adds fewer threads than theirs, on more nodes.
pub const MAX_SERVING_NODE_COUNT: f64 = 32.0;
/// The agent answers this many of its nodes' queries at a time, each on a thread.
const MAX_QUERY_THREAD_COUNT: f64 = 96.0;
/// During a replay, besides the switch, the queries and the pools.
const AGENT_THREAD_COUNT: f64 = 48.0;
const COORDINATOR_THREAD_COUNT: f64 = 32.0;
/// The agent's connections from and to each other host.
const THREADS_PER_OTHER_HOST: f64 = 6.0;

pub struct ThreadEstimate {
    /// The agent is the process with the most threads.
    pub agent_count: f64,
    pub total_count: f64,
}

impl ThreadEstimate {
    /// The counts of nodes are those of the host. A pool has `core_count` threads.
    pub fn new(
        clock: ClockMode,
        [validator_count, builder_count]: [f64; 2],
        other_host_count: usize,
        core_count: f64,
        proof_system_count: u8,
    ) -> ThreadEstimate {
        let node_count = validator_count + builder_count;
        let (threads_per_node, worker_count) = match clock {
            ClockMode::Wall => (WALL_CLOCK_THREADS_PER_NODE, 0),
            _ => (THREADS_PER_NODE, count_workers(core_count as usize)),
        };
        // A rebuild has a pool of half the cores.
        let agent_count = AGENT_THREAD_COUNT
            + worker_count as f64
            + (1.5 * core_count).ceil()
            + node_count.min(MAX_QUERY_THREAD_COUNT)
            + other_host_count as f64 * THREADS_PER_OTHER_HOST;
        // Each proof may use every core, and one slot's proofs run at a time.
        let prover_count = builder_count.min(1.0) * f64::from(proof_system_count) * core_count;
        let total_count = agent_count
            + if other_host_count == 0 { COORDINATOR_THREAD_COUNT + core_count } else { 0.0 }
            + node_count * threads_per_node
            + node_count.min(MAX_SERVING_NODE_COUNT) * THREADS_PER_SERVING_NODE
            + builder_count * THREADS_PER_BUILDER
            + prover_count;
        ThreadEstimate { agent_count, total_count }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_covers_each_peak_that_was_measured_on_three_cores() {
        for (clock, counts, other_host_count, agent_peak, total_peak) in [
            (ClockMode::Fast, [7.0, 2.0], 0, 38.0, 106.0),
            (ClockMode::Fast, [100.0, 2.0], 0, 45.0, 395.0),
            (ClockMode::Wall, [7.0, 2.0], 0, 27.0, 92.0),
            // These had replays.
            (ClockMode::Fast, [12.0, 2.0], 0, 50.0, 133.0),
            (ClockMode::Fast, [4.0, 1.0], 2, 58.0, 81.0),
            (ClockMode::Fast, [3.0, 1.0], 7, 78.0, 95.0),
        ] {
            let ThreadEstimate { agent_count, total_count } =
                ThreadEstimate::new(clock, counts, other_host_count, 3.0, 1);
            assert!(agent_count >= agent_peak, "{counts:?}: {agent_count}");
            assert!((total_peak..2.5 * total_peak).contains(&total_count), "{counts:?}: {total_count}");
        }
    }
}
