//! The node on the protocol clock: it runs on the machine model, and only when the switch of its host sends a grant.

mod connection;
mod driver;
mod engine;

use self::connection::SwitchConnection;
use self::driver::ModelDriver;
use crate::event_loop::EventLoop;
use crate::process::Process;
use crate::{Command, NodeError, sys};
use anyhow::{Context, Result, bail};
use slotsim_store::Store;
use slotsim_switch::{NodeReport, ToNode};
use slotsim_types::{Config, StoredState};
use std::os::fd::AsFd;
use std::{io, iter};

pub struct ModelledLoop {
    connection: SwitchConnection,
}

impl ModelledLoop {
    pub fn open(config: &Config) -> Result<ModelledLoop> {
        sys::use_batch_scheduling();
        let socket = io::stdin().as_fd().try_clone_to_owned().context("cannot open standard input")?;
        Ok(ModelledLoop { connection: SwitchConnection::new(socket, config) })
    }

    /// Answers each grant with `report` until the agent kills the process.
    fn wait_for_kill(&mut self, report: NodeReport) -> Result<()> {
        while let Some((header, _)) = self.connection.read_frame()? {
            if let ToNode::Grant(_) = header {
                self.connection.send_report(report, iter::empty())?;
            }
        }
        Ok(())
    }
}

impl EventLoop for ModelledLoop {
    fn read_command(&mut self) -> Result<Option<Command>> {
        match self.connection.read_frame()? {
            Some((ToNode::Command(json), _)) => parse_command(&json).map(Some),
            Some((ToNode::Grant(_), _)) => bail!("received a grant before the Start command"),
            None => Ok(None),
        }
    }

    fn run_node(
        &mut self,
        process: &mut Process,
        store: Store,
        stored_state: Option<Box<StoredState>>,
    ) -> Result<(), NodeError> {
        let (mut frame, start_time) = loop {
            match self.connection.read_frame()? {
                Some((ToNode::Command(json), _)) => process.apply_command(parse_command(&json)?)?,
                frame @ Some((ToNode::Grant(grant), _)) => break (frame, grant.start_time),
                None => return Ok(()),
            }
        };
        let mut driver = ModelDriver::start(process, &mut self.connection, (store, stored_state), start_time)?;
        while let Some((header, packets)) = frame {
            match header {
                ToNode::Command(json) => driver.apply_command(parse_command(&json)?)?,
                ToNode::Grant(grant) => {
                    driver.run_until(grant.horizon, &packets)?;
                    if driver.is_stopped() {
                        let report = driver.send_final_report()?;
                        return Ok(self.wait_for_kill(report)?);
                    }
                    driver.send_report()?;
                }
            }
            drop(packets);
            driver.engine.connection.wait_for_frame(&driver.engine.process.notifier, || driver.answer_lookups())?;
            frame = driver.engine.connection.read_frame()?;
        }
        Ok(())
    }
}

fn parse_command(json: &[u8]) -> Result<Command> {
    serde_json::from_slice(json).context("cannot parse a command of the agent")
}
