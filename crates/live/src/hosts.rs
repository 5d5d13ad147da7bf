//! The hosts of a run as the coordinator sees them: the agent on this machine, or several machines.

use std::process::{Child, Stdio};

use anyhow::{Context, Result, bail, ensure};

use crate::injection::SharedPlan;
use crate::layout::Layout;
use crate::plan::HostState;
use crate::process::create_child_command;

pub trait Hosts {
    /// Replaces `states` with the latest reports, and returns warnings for the user.
    fn read_states(&mut self, states: &mut [HostState]) -> Result<Vec<String>>;

    /// Gives starting hosts what they wait for, and fails if one cannot start.
    fn advance_start(&mut self, plan: &SharedPlan) -> Result<()>;

    /// Returns whether every host that is not lost has stopped its nodes.
    fn have_stopped(&mut self) -> Result<bool>;

    /// Waits for the hosts' processes to end, once the plan has released them.
    fn wait_for_exit(&mut self) -> Result<()> {
        Ok(())
    }
}

/// The agent of a run on one machine, which reports through the run directory.
pub struct LocalHost {
    layout: Layout,
    child: Child,
}

impl LocalHost {
    pub fn launch(layout: &Layout) -> Result<LocalHost> {
        let child = create_child_command("host").arg(layout.get_root()).arg("--index=0").stdin(Stdio::null()).spawn();
        Ok(LocalHost { layout: layout.clone(), child: child.context("cannot start `slotsim host`")? })
    }
}

impl Hosts for LocalHost {
    fn read_states(&mut self, states: &mut [HostState]) -> Result<Vec<String>> {
        states[0] = HostState::read(&self.layout, 0)?;
        Ok(Vec::new())
    }

    fn advance_start(&mut self, _plan: &SharedPlan) -> Result<()> {
        match self.child.try_wait()? {
            Some(status) => bail!("`slotsim host` ended before the run started ({status})"),
            None => Ok(()),
        }
    }

    fn have_stopped(&mut self) -> Result<bool> {
        let Some(status) = self.child.try_wait()? else { return Ok(false) };
        ensure!(status.success(), "`slotsim host` failed ({status})");
        Ok(true)
    }
}
