//! The hosts of a run as the coordinator sees them: the agent on this machine, or several machines.

use std::io::Write;
use std::process::{Child, ChildStdin, Stdio};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use slotsim_control::host_state::HostState;
use slotsim_control::plan::{Plan, PlanUpdate};
use slotsim_control::process::create_child_command;
use slotsim_types::ProtocolTime;

use crate::shared_plan::SharedPlan;

/// The run stops when its agent has been killed this often without the clock moving in between.
const MAX_RESTART_COUNT: usize = 5;
const POLL_INTERVAL: Duration = Duration::from_millis(10);

pub trait Hosts {
    /// Replaces `states` with the latest reports of at least the hosts that the plan had before, and returns warnings for the user.
    fn read_states(&mut self, states: &mut Vec<HostState>) -> Result<Vec<String>>;

    /// Fails with the cause for which a host cannot start.
    fn check_start(&mut self) -> Result<()>;

    /// Returns whether every host that is not lost has stopped its nodes.
    fn have_stopped(&mut self) -> Result<bool>;

    /// Returns how many requests a host has answered; `None` if it has no service.
    fn get_answer_count(&self, _host_index: usize) -> Option<u64> {
        None
    }

    /// Kills the agent of a run on one machine, and with it the nodes. Several hosts are released through the plan instead.
    fn kill_agent(&mut self) -> Result<()> {
        Ok(())
    }

    /// Waits for the hosts' processes to end, once the plan has released them.
    fn wait_for_exit(&mut self) -> Result<()> {
        Ok(())
    }
}

/// The agent of a run on one machine, which reports through the run directory.
pub struct LocalHost {
    plan: Arc<SharedPlan>,
    child: Child,
    /// The clock's watermark at each restart.
    restart_times: Vec<ProtocolTime>,
}

/// Writes each change of the plan to `input`, until the agent or the run has ended.
fn send_plans(shared_plan: &Weak<SharedPlan>, mut input: ChildStdin) -> Result<()> {
    let mut sent_version = None;
    while let Some(plan) = shared_plan.upgrade().map(|plan| plan.get_copy()) {
        let Plan { coordinator_id, genesis_monotonic_time, revision, .. } = *plan;
        if sent_version.replace((revision, genesis_monotonic_time)) != sent_version {
            let update = PlanUpdate { coordinator_id, plan: Some(Plan::clone(&plan)), genesis_monotonic_time };
            input.write_all(&serde_json::to_vec(&update)?)?;
        }
        thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}

fn spawn_agent(plan: &Arc<SharedPlan>) -> Result<Child> {
    plan.verify_directory()?;
    let child = create_child_command("host").arg(plan.layout.get_root()).arg("--index=0").stdin(Stdio::piped()).spawn();
    let mut child = child.context("cannot start `slotsim host`")?;
    let (plan, input) = (Arc::downgrade(plan), child.stdin.take().expect("the standard input is a pipe"));
    thread::spawn(move || send_plans(&plan, input));
    Ok(child)
}

impl LocalHost {
    pub fn launch(plan: Arc<SharedPlan>) -> Result<LocalHost> {
        Ok(LocalHost { child: spawn_agent(&plan)?, plan, restart_times: Vec::new() })
    }

    /// Returns the watermark at which an agent that a signal has ended starts again. On the wall clock it does not.
    fn find_restart_time(&mut self) -> Result<Option<ProtocolTime>> {
        let is_killed = self.child.try_wait()?.is_some_and(|status| status.code().is_none());
        let time = self.plan.get_copy().clock_table.as_ref().filter(|_| is_killed).map(|table| table.get_watermark());
        Ok(time.filter(|time| self.restart_times.iter().filter(|&earlier| earlier == time).count() < MAX_RESTART_COUNT))
    }
}

/// An agent that was never admitted waits for a generation, and a sweep's process outlives the run.
impl Drop for LocalHost {
    fn drop(&mut self) {
        if self.child.kill().is_ok() && !self.plan.get_copy().is_admitted() {
            _ = self.child.wait();
        }
    }
}

impl Hosts for LocalHost {
    fn read_states(&mut self, states: &mut Vec<HostState>) -> Result<Vec<String>> {
        let state = HostState::read(&self.plan.layout, 0)?;
        // Until its admission the agent leaves the report of an earlier coordinator's generation in place.
        let plan = self.plan.get_copy();
        let mut generations = plan.log.iter().flat_map(|log| &log.lineage.generations);
        let is_current =
            generations.any(|(it, _)| Some(it.id) == state.generation && it.coordinator == plan.coordinator_id);
        states[0] = if is_current { state } else { state.into_totals() };
        let Some(time) = self.find_restart_time()? else { return Ok(Vec::new()) };
        self.restart_times.push(time);
        let status = std::mem::replace(&mut self.child, spawn_agent(&self.plan)?).wait()?;
        Ok(vec![format!("the host agent ended unexpectedly ({status}); its nodes start again")])
    }

    fn check_start(&mut self) -> Result<()> {
        match self.child.try_wait()? {
            Some(status) if self.find_restart_time()?.is_none() => {
                bail!("`slotsim host` ended before the run started ({status})")
            }
            _ => Ok(()),
        }
    }

    fn have_stopped(&mut self) -> Result<bool> {
        let Some(status) = self.child.try_wait()? else { return Ok(false) };
        ensure!(status.success() || self.find_restart_time()?.is_some(), "`slotsim host` failed ({status})");
        Ok(status.success())
    }

    fn kill_agent(&mut self) -> Result<()> {
        self.child.kill().context("cannot kill `slotsim host`")
    }
}
