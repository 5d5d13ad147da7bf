//! The hosts of a run as the coordinator sees them: the agent on this machine, or several machines.

use std::process::{Child, Stdio};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use slotsim_clock::ClockTable;
use slotsim_control::bundle::ClusterSettings;
use slotsim_control::layout::Layout;
use slotsim_control::membership::Membership;
use slotsim_control::plan::{HostState, Plan};
use slotsim_control::process::create_child_command;
use slotsim_types::Nanos;

use crate::injection::SharedPlan;

/// The run stops when its agent has been killed this often without the clock moving in between.
const MAX_RESTART_COUNT: usize = 5;

pub trait Hosts {
    /// Replaces `states` with the latest reports, and returns warnings for the user.
    fn read_states(&mut self, states: &mut [HostState]) -> Result<Vec<String>>;

    /// Gives starting hosts what they wait for, and fails if one cannot start. Their data is not accepted before
    /// `are_disks_checked`.
    fn advance_start(&mut self, plan: &SharedPlan, are_disks_checked: bool) -> Result<()>;

    /// Returns whether every host that is not lost has stopped its nodes.
    fn have_stopped(&mut self) -> Result<bool>;

    /// Returns how many requests a host has answered; `None` if it has no service.
    fn get_answer_count(&self, _host_index: usize) -> Option<u64> {
        None
    }

    /// Returns the addresses of the hosts' services; `None` on one machine.
    fn get_cluster(&self) -> Option<&ClusterSettings> {
        None
    }

    /// Returns the highest membership of the hosts, if its epoch is above `epoch`.
    fn find_newer_membership(&self, _epoch: u64) -> Option<Membership> {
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
    layout: Layout,
    child: Child,
    /// `None` on the wall clock, where a killed agent is not started again.
    clock_table: Option<Arc<ClockTable>>,
    /// The clock's watermark at each restart.
    restart_times: Vec<Nanos>,
}

fn spawn_agent(layout: &Layout) -> Result<Child> {
    let child = create_child_command("host").arg(layout.get_root()).arg("--index=0").stdin(Stdio::null()).spawn();
    child.context("cannot start `slotsim host`")
}

impl LocalHost {
    pub fn launch(layout: &Layout, plan: &Plan) -> Result<LocalHost> {
        let (child, clock_table) = (spawn_agent(layout)?, plan.clock_table.clone());
        Ok(LocalHost { layout: layout.clone(), child, clock_table, restart_times: Vec::new() })
    }

    /// Returns the watermark at which an agent that a signal has ended starts again.
    fn find_restart_time(&mut self) -> Result<Option<Nanos>> {
        let is_killed = self.child.try_wait()?.is_some_and(|status| status.code().is_none());
        let time = self.clock_table.as_ref().filter(|_| is_killed).map(|table| table.get_watermark());
        Ok(time.filter(|time| self.restart_times.iter().filter(|&earlier| earlier == time).count() < MAX_RESTART_COUNT))
    }
}

impl Hosts for LocalHost {
    fn read_states(&mut self, states: &mut [HostState]) -> Result<Vec<String>> {
        states[0] = HostState::read(&self.layout, 0)?;
        let Some(time) = self.find_restart_time()? else { return Ok(Vec::new()) };
        self.restart_times.push(time);
        let status = std::mem::replace(&mut self.child, spawn_agent(&self.layout)?).wait()?;
        Ok(vec![format!("the host agent ended unexpectedly ({status}); its nodes start again")])
    }

    fn advance_start(&mut self, _plan: &SharedPlan, _are_disks_checked: bool) -> Result<()> {
        match self.child.try_wait()? {
            Some(status) => bail!("`slotsim host` ended before the run started ({status})"),
            None => Ok(()),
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
