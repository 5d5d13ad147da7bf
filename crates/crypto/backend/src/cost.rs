//! The real-world time that the model charges for [`Work`] and for the disk.

use slotsim_state::Saveable;
use slotsim_types::{BackgroundJob, Config, MICROSECOND, Nanos, ProtocolTime, Work};

/// A typical fsync of a small append on an SSD.
pub const FSYNC_DURATION: Nanos = 2000 * MICROSECOND;
pub const READ_DURATION: Nanos = 50 * MICROSECOND;

/// Multiplies a non-negative `duration` by `factor`, to the nearest nanosecond.
#[inline]
pub fn scale_duration(duration: Nanos, factor: f64) -> Nanos {
    (duration as f64 * factor + 0.5) as Nanos
}

/// The modelled fsyncs of one disk: one runs at a time, and one call serves all flushes that wait when it starts.
#[derive(Clone, Copy, Debug, Saveable)]
pub struct FlushTimer {
    start: ProtocolTime,
    finish: ProtocolTime,
}

impl Default for FlushTimer {
    fn default() -> FlushTimer {
        FlushTimer { start: ProtocolTime::MIN, finish: ProtocolTime::MIN }
    }
}

impl FlushTimer {
    /// Returns when a flush that is requested at `now` completes.
    #[inline]
    pub fn start_flush(&mut self, now: ProtocolTime, fsync_duration: Nanos) -> ProtocolTime {
        if now > self.start {
            self.start = now.max(self.finish);
            self.finish = self.start + fsync_duration;
        }
        self.finish
    }
}

/// Returns the CPU time that the real backend needs for `work` on one AMD EPYC core, with 1,000 validators.
/// The BLS times are those without IFMA, while the sibling hyperthread is busy.
///
/// The `work_costs` example prints these durations beside those that it measures on the current machine.
#[inline]
pub fn get_work_duration(work: Work) -> Nanos {
    let get_linear_cost = |fixed_micros: Nanos, micros_per_megabyte: Nanos, byte_count: u32| {
        fixed_micros * MICROSECOND + Nanos::from(byte_count) * micros_per_megabyte / 1000
    };
    match work {
        Work::Ed25519Signing => 23 * MICROSECOND,
        Work::Ed25519Verification => 45 * MICROSECOND,
        Work::BlsSigning => 170 * MICROSECOND,
        Work::BlsVerification => 1200 * MICROSECOND,
        Work::BlsHintComputation => 2300 * MICROSECOND,
        Work::BlsHintedVerification => 680 * MICROSECOND,
        Work::BlsAggregation { signature_count } => Nanos::from(signature_count) * 19 * MICROSECOND,
        Work::Hashing { byte_count } => get_linear_cost(4, 95, byte_count),
        Work::Encoding { byte_count } => get_linear_cost(450, 2150, byte_count),
        Work::Decoding { byte_count } => get_linear_cost(550, 4300, byte_count),
        Work::Execution { byte_count } => get_linear_cost(150, 200, byte_count),
    }
}

/// Returns the time of `job`. Storing shards also takes one fsync.
pub fn get_background_duration(config: &Config, job: &BackgroundJob) -> Nanos {
    match job {
        BackgroundJob::ReadShards { payloads, .. } => payloads.len() as Nanos * READ_DURATION,
        BackgroundJob::Rebuild(job) => job.list_work(config).into_iter().map(get_work_duration).sum(),
        BackgroundJob::StoreShards(shards) => shards.len() as Nanos * READ_DURATION,
    }
}
