//! CPU scheduling on a host that has far more nodes than cores.
//!
//! All validators handle the payload and verify certificates at the same moment, which saturates such a host while the
//! proof is computed and relayed. `journal/live-performance.md` has the measurements.

use crate::{DecodedGenesis, sys};
use anyhow::{Context, Result};
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;
use rayon::{ThreadPool, ThreadPoolBuilder};
use slotsim_core::RelayRole;
use slotsim_types::{Message, NodeId};
use std::sync::OnceLock;

/// Fewer nodes per core do not delay a proof for long, and lower priorities would let unrelated programs starve them.
const CROWDED_NODES_PER_CORE: usize = 16;

/// The hosts of a run on several machines are taken to be otherwise idle. A validator on every core delays a prover.
const CROWDED_NODES_PER_DEDICATED_CORE: usize = 1;

/// Two, because a slow builder's prover may still run when that of the next slot starts.
const PROVER_CORE_COUNT: usize = 2;

/// A host with fewer cores cannot spare the provers' cores.
const MIN_CORE_COUNT_FOR_RESERVATION: usize = 16;

/// Above the other validators' event loops, and below the relays of a proof.
const FLUSHER_NICE_INCREMENT: i32 = 12;

const CALLING_THREAD: Pid = Pid::from_raw(0);

static PROVER_CORES: OnceLock<CpuSet> = OnceLock::new();

/// The thread that keeps a validator's normal priority. An unprivileged thread cannot raise its priority again, so a
/// validator that other nodes wait for moves its work to this one.
#[derive(Default)]
pub struct PriorityThread(Option<ThreadPool>);

impl PriorityThread {
    /// Runs `job` at the normal priority, which the threads that it starts inherit.
    pub fn run_job<T: Send>(&self, job: impl FnOnce() -> T + Send) -> T {
        match &self.0 {
            Some(pool) => pool.install(job),
            None => job(),
        }
    }

    /// Returns the nice increment for a flusher that [`Self::run_job`] starts. One that waits for a core behind all
    /// event loops keeps its position in the disk's queue meanwhile, which delays every other node's flush.
    pub fn get_flusher_nice_increment(&self) -> i32 {
        self.0.as_ref().map_or(0, |_| FLUSHER_NICE_INCREMENT)
    }
}

/// Returns whether other nodes will wait for the recipient of `message`: as their first relay, as the proposer, or as
/// the source of a payload. The many relays of a retry do not count.
pub fn assigns_duty(message: &Message) -> bool {
    matches!(
        message,
        Message::Relay { skipped: None, .. } | Message::Aggregate(_) | Message::Bid(_) | Message::PayloadRequest { .. }
    )
}

/// Sets the priority and the cores of the calling thread, and of the threads that it starts afterwards.
pub fn configure_scheduling(genesis: &DecodedGenesis, node: NodeId) -> Result<PriorityThread> {
    let ip_address = genesis.addresses[node.as_usize()].peer.ip();
    let local_node_count = genesis.addresses.iter().filter(|other| other.peer.ip() == ip_address).count();
    let mut allowed_cores = sched_getaffinity(CALLING_THREAD).context("cannot read the CPU affinity")?;
    let cores: Vec<_> = (0..CpuSet::count()).filter(|&core| allowed_cores.is_set(core) == Ok(true)).collect();
    let nodes_per_core =
        if ip_address.is_loopback() { CROWDED_NODES_PER_CORE } else { CROWDED_NODES_PER_DEDICATED_CORE };
    if local_node_count <= nodes_per_core * cores.len() {
        return Ok(PriorityThread::default());
    }
    if cores.len() >= MIN_CORE_COUNT_FOR_RESERVATION {
        let mut prover_cores = CpuSet::new();
        // Linux delivers the interrupts of a disk with a single queue to the last core.
        for &core in cores.iter().rev().skip(1).take(PROVER_CORE_COUNT) {
            allowed_cores.unset(core)?;
            prover_cores.set(core)?;
        }
        sched_setaffinity(CALLING_THREAD, &allowed_cores).context("cannot set the CPU affinity")?;
        PROVER_CORES.get_or_init(|| prover_cores);
    }
    // Each role can preempt the next.
    let lower_priority = match genesis.config.is_validator(node).then(|| RelayRole::compute(&genesis.config, node)) {
        None | Some(RelayRole::ProofRelay) => return Ok(PriorityThread::default()),
        Some(RelayRole::Rotating) => || sys::lower_priority(19),
        Some(RelayRole::Spare) => sys::use_idle_scheduling,
    };
    let builder = ThreadPoolBuilder::new().num_threads(1).thread_name(|_| "priority".into());
    let pool = builder.build().context("cannot start the priority thread")?;
    lower_priority();
    Ok(PriorityThread(Some(pool)))
}

/// Moves the calling thread to the cores that are reserved for provers, if there are any.
pub fn enter_prover_cores() {
    if let Some(Err(error)) = PROVER_CORES.get().map(|cores| sched_setaffinity(CALLING_THREAD, cores)) {
        eprintln!("cannot move the prover to its reserved cores: {error}");
    }
}
