//! The agent's measurements, and their way to the reporter.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use slotsim_clock::get_monotonic_time;
use slotsim_control::host_state::HostPhase;
use slotsim_control::resources::CpuTime;

use super::Agent;
use crate::host::node::HostedNode;
use crate::host::reporter::Report;

const REPORT_INTERVAL: Duration = Duration::from_secs(1);

impl Agent {
    /// Adds the CPU time since the previous call to the totals. The first slot of a run or a `resume` counts as start-up.
    pub(super) fn measure_cpu_time(&mut self) -> Result<()> {
        let Some(now) = self.get_running_time() else { return Ok(()) };
        let config = &self.context.config;
        self.state.time = now;
        if config.get_slot_at(now) > self.plan.get_start_slot(config) {
            let cpu_time = CpuTime::measure(self.nodes.values().filter_map(HostedNode::get_pid), self.coordinator_pid)?;
            let (wall_time, counters) = (get_monotonic_time(), self.read_counters());
            if let Some((previous_time, previous_wall_time, previous_cpu_time, previous_counters)) =
                self.cpu_measurement.replace((now, wall_time, cpu_time, counters.clone()))
            {
                self.state.measured_wall_duration += wall_time - previous_wall_time;
                self.state.cpu_time = self.state.cpu_time.add_scaled(cpu_time, 1.0).add_scaled(previous_cpu_time, -1.0);
                self.state.measured_duration += now - previous_time;
                for ((name, count), (_, previous_count)) in counters.into_iter().zip(previous_counters) {
                    *self.state.counters.entry(name.into()).or_default() += count - previous_count;
                }
            }
        }
        Ok(())
    }

    fn read_counters(&self) -> Vec<(&'static str, u64)> {
        let Some(clock) = &self.context.clock else { return Vec::new() };
        let figures = clock.switch.get_figures();
        let mut counters = vec![
            ("grants", figures.grant_count),
            ("unguided_grants", figures.unguided_grant_count),
            ("checkpoint_ms", self.total_saving_duration.as_millis() as u64),
        ];
        if let Some((mesh, _)) = &clock.mesh {
            counters
                .extend([("rounds", figures.round_count), ("received_bytes", mesh.get_traffic().received_byte_count)]);
        }
        counters
    }

    /// Records the reading of the clock for as long as any node can read it too, which includes the stop.
    pub(super) fn record_clock_reading(&mut self) {
        if self.clock_moved_at.0 != self.plan.get_time() {
            self.clock_moved_at = (self.plan.get_time(), Instant::now());
        }
        if let Some(now) = self.plan.get_time().filter(|_| self.context.clock.is_none() && self.has_clock_started) {
            self.clock_reading.raise_time(now);
            self.state.exit_time = now;
        }
    }

    pub(super) fn send_report(&mut self) -> Result<()> {
        // A short run can end before its first periodic measurement.
        if self.cpu_measurement.is_none() && self.stop_requested_at.is_none() {
            self.measure_cpu_time()?;
        }
        if self.reported_at.elapsed() >= REPORT_INTERVAL && self.state.phase != HostPhase::Stopped {
            self.update_stopped_nodes();
            self.reported_at = Instant::now();
            self.measure_cpu_time()?;
            self.report_load();
            self.poll_readiness();
        } else if !self.is_report_due {
            return Ok(());
        }
        (self.is_report_due, self.state.report_count) = (false, self.state.report_count + 1);
        self.state.time = self.get_running_time().unwrap_or(self.state.time);
        self.context.clock.clone().iter().for_each(|clock| self.update_clock_state(clock));
        if self.state.generation.is_some() {
            let is_unrepaired = |&id: &_| {
                self.context.stores.get_report(id).is_some_and(|report| report.is_unrepaired)
                    || self.context.regenerator.get().is_some_and(|regenerator| regenerator.is_store_incomplete(id))
            };
            self.state.unrepaired_nodes = self.nodes.keys().copied().filter(is_unrepaired).collect();
        }
        let pids = self
            .nodes
            .values()
            .map(|node| {
                (
                    node.id,
                    node.get_pid()
                        .filter(|_| node.is_listening() && !self.active_faults[node.id.as_usize()].is_crashed),
                )
            })
            .collect();
        self.report_sender.send(Report { state: self.state.clone(), pids }).ok().context("the reporter thread ended")
    }
}
