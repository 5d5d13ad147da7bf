//! The coordinator's thread that checks each slot after its end.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, Sender};
use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use slotsim_clock::ClockMode;
use slotsim_control::plan::{MAX_SETTLING_SLOTS, Plan};
use slotsim_results::Measurement;
use slotsim_scenario::Scenario;
use slotsim_types::{AtomicProtocolTime, Config, MILLISECOND, Nanos, ProtocolTime, SECOND};

use crate::checking::StreamingCheck;
use crate::clock_hold::read_held_slot;
use crate::options::Notification;
use crate::recovery::Recovery;
use crate::remote::ClusterClient;

const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// On the wall clock: the least time between the end of a slot and its check, for the nodes' log entries to arrive.
const MIN_CHECK_LAG: Nanos = 300 * MILLISECOND;
const RESTART_DURATION: Nanos = 3 * SECOND;

pub struct CheckLoop<'a> {
    pub check: &'a mut StreamingCheck,
    pub config: &'a Config,
    pub scenario: &'a Scenario,
    pub plan: Arc<Plan>,
    pub recovery: &'a Recovery,
    pub cluster_client: Option<Arc<ClusterClient>>,
    /// An earlier coordinator was lost during the final check, so only the replay remains.
    pub is_last_slot_checked: bool,
    pub interrupt: &'a AtomicBool,
    /// The time at which every host had stopped; `ProtocolTime::MAX` while any runs.
    pub stop_time: &'a AtomicProtocolTime,
    /// What the supervisor has measured, each with its time.
    pub measurements: Receiver<(ProtocolTime, Measurement)>,
    pub notifications: Sender<Notification>,
}

/// On the wall clock, if the check that was due at `due_time` still waits for a host at `now`: the time by which the nodes
/// of a host that returns now have logged their start. The check catches up at once, and must not end the run before that.
fn find_restart_deadline(config: &Config, due_time: ProtocolTime, now: ProtocolTime) -> Option<ProtocolTime> {
    (now > due_time + config.timing.slot_duration.max(SECOND)).then_some(now + RESTART_DURATION)
}

impl CheckLoop<'_> {
    /// Returns true once the run has ended, and false if it was interrupted.
    pub fn check_slots(self) -> Result<bool> {
        let CheckLoop { check, config, scenario, plan, cluster_client, .. } = self;
        let (final_slot, end_time) = (plan.get_final_slot(config, scenario), plan.get_end_time(config, scenario));
        // Just after the observation deadline the check competes with neither proofs nor votes.
        let wall_lag = (config.timing.observation_deadline + config.timing.slot_duration / 20).max(MIN_CHECK_LAG);
        let mut min_end_time = ProtocolTime::MIN;
        while !self.interrupt.load(Ordering::Relaxed)
            && !cluster_client.as_ref().is_some_and(|cluster_client| cluster_client.is_unreachable())
        {
            let slot = check.get_open_slot();
            let (slot_end, stop_time) = (config.get_slot_start(slot + 1), self.stop_time.load(Ordering::Relaxed));
            let limit = check.find_clock_limit();
            let limit = check.find_exact_end(plan.clock).map_or(limit, |time| time.max(slot_end).min(limit));
            let limit = read_held_slot(scenario).map_or(limit, |slot| limit.min(config.get_slot_start(slot)));
            check.gate.set_checker_limit(limit);
            let is_replaying = !check.follow_replays()?;
            if !is_replaying && self.is_last_slot_checked {
                return Ok(true);
            }
            let has_entries = match &plan.clock_table {
                Some(table) if cluster_client.is_none() => table.get_durable_watermark() >= slot_end,
                Some(_) => check.has_entries_until(slot_end),
                None => {
                    plan.get_time() >= Some(slot_end + wall_lag) && check.has_entries_until(slot_end + MIN_CHECK_LAG)
                }
            };
            // The checker needs every fault command of the slot.
            let lacks_inputs = plan.clock_table.is_some() && self.recovery.get_status().bound < slot_end - 1;
            let has_entries = has_entries && !lacks_inputs && !is_replaying;
            let is_clock_stopped =
                stop_time < ProtocolTime::MAX && cluster_client.is_none() && plan.clock != ClockMode::Wall;
            if stop_time < slot_end || (is_clock_stopped && !has_entries) {
                break;
            }
            if !has_entries {
                let wall_time = plan.get_time().filter(|_| plan.clock == ClockMode::Wall);
                let return_time = wall_time.and_then(|now| find_restart_deadline(config, slot_end + wall_lag, now));
                min_end_time = return_time.unwrap_or(min_end_time);
                sleep(POLL_INTERVAL * plan.get_host_count().isqrt() as u32);
                continue;
            }
            self.measurements.try_iter().for_each(|(time, measurement)| check.record_measurement(time, measurement));
            if !check.check_open_slot()? {
                continue;
            }
            let (results, findings) = (check.get_progress(), Box::new(check.get_findings()));
            let are_restarts_checked = slot_end >= min_end_time || stop_time < ProtocolTime::MAX;
            let is_settled = (results.is_settled && are_restarts_checked)
                || (slot >= final_slot + MAX_SETTLING_SLOTS && !results.has_advancing_sync);
            let is_exact = check.find_exact_end(plan.clock).is_some();
            let has_ended = slot_end >= end_time
                || check.has_reached_exact_end(plan.clock)
                || (slot >= final_slot && is_settled && !is_exact);
            if self.notifications.send(Notification::Progress { slot, final_slot, results, findings }).is_err()
                || has_ended
            {
                return Ok(has_ended);
            }
        }
        Ok(false)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_wait_for_a_host_defers_the_end_beyond_the_clock() {
        let config = Config::new_uniform(4, 1);
        let [due_time, early_time, late_time] = [10, 11, 22].map(|seconds| ProtocolTime::from_nanos(seconds * SECOND));
        assert_eq!(find_restart_deadline(&config, due_time, early_time), None);
        assert!(find_restart_deadline(&config, due_time, late_time) > Some(late_time));
    }
}
