//! A *trial*: a live run under client load that meets unplanned failures, compared with an undisturbed run.

mod clock_hold;
mod cluster;
mod injection;
mod processes;
mod report;

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use slotsim_history::{RecordOptions, read_history, record_history};
use slotsim_results::SlotRow;
use slotsim_scenario::Scenario;

pub use self::clock_hold::{CLOCK_LEAD_SLOTS, ClockHold};
pub use self::cluster::Cluster;
use self::injection::EarlierFailure;
pub use self::injection::{InjectionKind, Reaction};
pub use self::processes::{is_running, send_signal, stop_processes};
pub use self::report::{Injection, TrialReport};

/// The next failure waits for this many saved slots, so that each listed failure belongs to one injection.
const SETTLING_SLOTS: u64 = 10;
/// The clients stop with the run, however long it takes.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(365 * 24 * 3600);

#[derive(Clone, Debug, clap::Parser)]
pub struct TrialOptions {
    /// The number of hosts, all on loopback.
    #[arg(long = "hosts", default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=254))]
    pub host_count: u8,
    #[arg(long = "clients", default_value_t = 100, value_parser = clap::value_parser!(u32).range(6..=1000))]
    pub client_count: u32,
    #[arg(long, default_value = "fast", value_parser = ["fast", "paced"])]
    pub clock: String,
    /// As for `slotsim run`. The durations of the failures are proportional to it.
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    pub failover_timeout: Duration,
    /// As for `slotsim run`.
    #[arg(long, default_value = "2min", value_parser = humantime::parse_duration)]
    pub host_timeout: Duration,
    /// As for `slotsim run`.
    #[arg(long, default_value = "2s", value_parser = humantime::parse_duration)]
    pub checkpoint_interval: Duration,
    /// The engine of the undisturbed run.
    #[arg(long, default_value = "virtual", value_parser = ["virtual", "live"])]
    pub reference_engine: String,
    /// The chance that a failure begins while a killed node or a restarted host is still recovering.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(0..=100))]
    pub overlap_percent: u8,
}

pub struct Trial {
    pub cluster: Cluster,
    options: TrialOptions,
    random: Rng,
    reference_rows: Vec<SlotRow>,
    injections: Vec<Injection>,
    history_path: PathBuf,
    recorder: JoinHandle<Result<()>>,
    recorder_guard: StopGuard,
}

/// Sets its flag when it is dropped.
struct StopGuard(Arc<AtomicBool>);

impl Drop for StopGuard {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

impl Trial {
    /// Runs `scenario` undisturbed in `directory/reference`, and then starts it under load in `directory/disturbed`.
    /// The scenario's seed also selects the failures and the clients' requests.
    pub fn start(slotsim_path: &Path, directory: &Path, scenario: &Scenario, options: TrialOptions) -> Result<Trial> {
        let engine_option = if options.reference_engine == "live" { "--clock fast" } else { "--engine virtual" };
        let mut reference = Cluster::start(slotsim_path, &directory.join("reference"), scenario, 1, engine_option)?;
        ensure!(reference.wait_for_exit()? == 0, "the undisturbed run failed:\n{}", reference.read_log());

        let [failover_ms, host_ms, checkpoint_ms] =
            [options.failover_timeout, options.host_timeout, options.checkpoint_interval].map(|time| time.as_millis());
        let run_options = format!(
            "--clock {} --failover-timeout {failover_ms}ms --host-timeout {host_ms}ms --checkpoint-interval {checkpoint_ms}ms",
            options.clock
        );
        let cluster = Cluster::start(
            slotsim_path,
            &directory.join("disturbed"),
            scenario,
            options.host_count.into(),
            &run_options,
        )?;
        let record_options = RecordOptions {
            run_directory: cluster.get_run_path(),
            history_path: directory.join("history.jsonl"),
            client_count: options.client_count,
            final_slot: scenario.get_slot_count(),
            stop_slot: None,
            total_timeout: CLIENT_TIMEOUT,
            idle_timeout: CLIENT_TIMEOUT,
            seed: scenario.get_settings().seed,
            allow_remote: false,
        };
        let should_stop = Arc::<AtomicBool>::default();
        Ok(Trial {
            cluster,
            options,
            random: Rng::with_seed(record_options.seed),
            reference_rows: reference.open_run()?.read_rows()?,
            injections: Vec::new(),
            history_path: record_options.history_path.clone(),
            recorder_guard: StopGuard(should_stop.clone()),
            recorder: thread::spawn(move || record_history(&record_options, &should_stop)),
        })
    }

    /// Injects `count` failures of `kinds`, spread over the run.
    pub fn inject_random_failures(&mut self, kinds: &[InjectionKind], count: u64) -> Result<()> {
        let (mut random, timeout) = (self.random.fork(), self.options.failover_timeout);
        let (slot_count, host_count) = (self.reference_rows.len() as u64, self.cluster.list_running_hosts().len());
        let schedule = injection::draw_schedule(kinds, count, slot_count, host_count, &mut random)?;
        for (index, &(slot, kind)) in schedule.iter().enumerate() {
            let next_slot = schedule.get(index + 1).map_or(slot_count, |&(next_slot, _)| next_slot);
            let slots = slot..=slot.midpoint(next_slot);
            self.cluster.wait_until_ready(1)?;
            let host = kind.draw_host(&self.cluster, &mut random)?;
            let name = format!("{} (host {host})", kind.get_name());
            if self.random.u8(..100) >= self.options.overlap_percent {
                self.inject_failure_within(&name, slots, |cluster| {
                    kind.apply_to_host(cluster, host, timeout, &mut random)
                })?;
                continue;
            }
            let earlier = EarlierFailure::draw_failure(&self.cluster, host, &mut self.random);
            self.inject_failure_within(&format!("{earlier}, {name}"), slots, |cluster| {
                earlier.apply_to_cluster(cluster, timeout, &mut random)?;
                kind.apply_to_host(cluster, host, timeout, &mut random)
            })?;
        }
        Ok(())
    }

    /// Calls `apply_failure` once `min_slot` is saved, and then waits until every node has recovered.
    pub fn inject_failure(
        &mut self,
        name: &str,
        min_slot: u64,
        apply_failure: impl FnOnce(&mut Cluster) -> Result<Reaction>,
    ) -> Result<()> {
        let first_slot = self.cluster.wait_for_saved_slot(0)?.max(min_slot);
        let last_slot = first_slot + self.reference_rows.len() as u64 / 8;
        self.inject_failure_within(name, first_slot..=last_slot, apply_failure)
    }

    /// The clock may run to the end of `slots`, so that the failure usually meets nodes that are working.
    fn inject_failure_within(
        &mut self,
        name: &str,
        slots: RangeInclusive<u64>,
        apply_failure: impl FnOnce(&mut Cluster) -> Result<Reaction>,
    ) -> Result<()> {
        let cluster = &mut self.cluster;
        cluster.wait_until_ready(1)?;
        cluster.allow_slot(*slots.end())?;
        let slot = cluster.wait_for_saved_slot(*slots.start())?;
        let observe_failure = || {
            ensure!(slot < self.reference_rows.len() as u64, "the scenario has no slot left");
            let start_time = Duration::from_micros(slotsim_history::get_time_us());
            let reaction = apply_failure(cluster)?;
            let saved_slot = cluster.wait_for_saved_slot(slot)?;
            cluster.wait_for_saved_slot(saved_slot + 1)?;
            let outage = start_time..Duration::from_micros(slotsim_history::get_time_us());
            cluster.wait_until_ready(saved_slot + SETTLING_SLOTS)?;
            Ok(Injection { name: name.into(), slot, reaction, outage })
        };
        self.injections.push(observe_failure().with_context(|| format!("{name} after slot {slot}"))?);
        Ok(())
    }

    /// Waits for the end of the run, and judges it.
    pub fn finish_run(mut self) -> Result<TrialReport> {
        let exit_status = self.cluster.wait_for_exit()?;
        drop(self.recorder_guard);
        self.recorder.join().expect("the recorder does not panic")?;
        let (run, log) = (self.cluster.open_run()?, self.cluster.read_log());
        let (summary, rows) = (run.read_summary().with_context(|| log.clone())?, run.read_rows()?);
        let mut report = TrialReport::new(summary, log, self.injections, &read_history(&self.history_path)?)?;
        report.check_rows(&rows, &self.reference_rows, exit_status);
        Ok(report)
    }
}
