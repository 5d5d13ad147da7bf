//! The node on the protocol clock: it runs on the machine model, and only when the switch of its host sends a grant.

mod canonical;
mod connection;
mod driver;
mod engine;
mod replay;
#[cfg(test)]
mod tests;

use self::connection::{SwitchConnection, SwitchMessage};
use self::driver::ModelDriver;
use crate::process::Process;
use crate::recovery::requests::{Replay, Request, Response, StateOutline};
use crate::{Command, NodeError, sys};
use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use slotsim_state::{DigestCache, Saveable, SavedState};
use slotsim_store::{Recovered, Store};
use slotsim_switch::NodeReport;
use std::os::fd::AsFd;
use std::{io, iter, mem};

/// The replay that has ended a phase of the process, with the store if that is open; `None` at the end of standard input.
type NextReplay = Option<(Box<Replay>, Option<Store>)>;

/// Runs the node until standard input ends. Without `opened_store`, it must begin with a replay or the load of a state.
pub fn run_node(process: &mut Process, opened_store: Option<(Store, Recovered)>) -> Result<(), NodeError> {
    sys::use_batch_scheduling();
    let socket = io::stdin().as_fd().try_clone_to_owned().context("cannot open standard input")?;
    let connection = &mut SwitchConnection::new(socket, &process.config);
    let mut next_replay = run_from_store(process, connection, opened_store)?;
    while let Some((replay, store)) = next_replay {
        next_replay = handle_frames(ModelDriver::start_replay(process, connection, store, *replay)?, None)?;
    }
    Ok(())
}

fn run_from_store(
    process: &mut Process,
    connection: &mut SwitchConnection,
    mut opened_store: Option<(Store, Recovered)>,
) -> Result<NextReplay, NodeError> {
    let mut started_store = None;
    while let Some(frame) = connection.read_frame()? {
        match frame {
            SwitchMessage::Command(Command::Start { is_restart, .. }) => {
                let (store, recovered) = opened_store.take().context("received an unexpected Start command")?;
                let stored_state = is_restart.then(|| Box::new(recovered.into_stored_state(&*process.backend)));
                started_store = Some((store, stored_state));
            }
            SwitchMessage::Command(command) => process.apply_command(command)?,
            SwitchMessage::Grant(grant, _) => {
                let store = started_store.context("received a grant before the Start command")?;
                return handle_frames(ModelDriver::start(process, connection, store, grant.start_time)?, Some(frame));
            }
            SwitchMessage::Request(Request::StartReplay(replay)) => {
                return Ok(Some((replay, opened_store.map(|it| it.0).or(started_store.map(|it| it.0)))));
            }
            SwitchMessage::Request(Request::LoadState(load)) => {
                let (driver, response) = ModelDriver::load_state(process, connection, load)?;
                if driver.is_stopped() {
                    return answer_after_stop(driver, Ok(response));
                }
                driver.engine.connection.send_response(Ok(response))?;
                return handle_frames(driver, None);
            }
            SwitchMessage::Request(request) => connection.refuse_request(&request, "it has not started")?,
        }
    }
    Ok(None)
}

fn handle_frames(mut driver: ModelDriver, mut first_frame: Option<SwitchMessage>) -> Result<NextReplay, NodeError> {
    let mut saved_values = Vec::new();
    while let Some(frame) = first_frame.take().map_or_else(|| driver.read_frame(), |frame| Ok(Some(frame)))? {
        match frame {
            SwitchMessage::Command(command) => driver.apply_command(command)?,
            SwitchMessage::Grant(grant, packets) => {
                let result = driver.run_until(grant.horizon, &packets);
                if let Some(replay) = driver.engine.connection.cancellation.take() {
                    return Ok(replay.map(|replay| (replay, Some(driver.engine.store))));
                }
                result?;
                if driver.is_stopped() {
                    let (process, connection, report) = driver.send_final_report()?;
                    if report.has_failed_write {
                        return Err(NodeError::Disk(anyhow!("a `disk-full` fault has failed a write")));
                    }
                    return Ok(wait_for_kill(process, connection, report)?);
                }
                driver.send_report()?;
            }
            SwitchMessage::Request(Request::SaveState { time }) => {
                let state = driver.save_state(time)?;
                saved_values = send_outline(driver.engine.connection, state)?;
            }
            SwitchMessage::Request(Request::ExportState(export)) => {
                let state = driver.export_state(export)?.map(|node| SavedState::new(&node));
                saved_values = send_outline(driver.engine.connection, state)?;
            }
            SwitchMessage::Request(Request::HashState(export)) => {
                let digest = driver.export_state(export)?.map(|node| node.compute_digest(&DigestCache::default()));
                driver.engine.connection.send_response(digest)?;
            }
            SwitchMessage::Request(request @ Request::LoadState(_)) => {
                driver.engine.connection.refuse_request(&request, "it has started")?;
            }
            SwitchMessage::Request(Request::TakeValues { indices }) => {
                let values = mem::take(&mut saved_values);
                let selected_values = indices.into_iter().map_while(|index| values.get(index).cloned());
                driver.engine.connection.send_values(selected_values.collect())?;
            }
            SwitchMessage::Request(Request::StartReplay(replay)) => {
                return Ok(Some((replay, Some(driver.engine.store))));
            }
            SwitchMessage::Request(Request::ReadReplayedHistory { number }) => {
                let response = driver.get_replayed_history(number);
                driver.engine.connection.send_response(response)?;
            }
            SwitchMessage::Request(Request::FinishReplay { number }) => {
                let response = driver.finish_replay(number)?;
                if driver.is_stopped() {
                    return answer_after_stop(driver, response);
                }
                driver.engine.connection.send_response(response)?;
            }
        }
    }
    Ok(None)
}

/// Returns the values of `state`, which the agent may request next.
fn send_outline(connection: &mut SwitchConnection, state: Response<SavedState>) -> Result<Vec<Bytes>> {
    connection.send_response(state.as_ref().map(StateOutline::new).map_err(String::clone))?;
    Ok(state.unwrap_or_default().shared_values)
}

/// Sends `response` once the store of the stopped `driver` is closed, and waits for the kill.
fn answer_after_stop(driver: ModelDriver, response: Response<impl Saveable>) -> Result<NextReplay, NodeError> {
    let (process, connection, report) = driver.close_store()?;
    connection.send_response(response)?;
    Ok(wait_for_kill(process, connection, report)?)
}

/// Answers each grant with `report` until the agent kills the process.
fn wait_for_kill(process: &mut Process, connection: &mut SwitchConnection, report: NodeReport) -> Result<NextReplay> {
    while let Some(frame) = connection.read_frame()? {
        match frame {
            SwitchMessage::Command(command) => process.apply_command(command)?,
            SwitchMessage::Grant(..) => connection.send_report(report, iter::empty())?,
            SwitchMessage::Request(Request::StartReplay(replay)) => return Ok(Some((replay, None))),
            SwitchMessage::Request(request) => connection.refuse_request(&request, "a fault has stopped it")?,
        }
    }
    Ok(None)
}
