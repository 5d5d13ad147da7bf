//! Runs the planner on a thread, and stores its output.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread;

use anyhow::{Result, anyhow};
use slotsim_backend::RealBackend;
use slotsim_channel::generate_random_bytes;
use slotsim_control::layout::iter_nodes;
use slotsim_files::Durability;
use slotsim_planner::{PlanInputs, PlanOptions, PlanStart, PlanStep, SkippedSlot, plan};
use slotsim_scenario::Scenario;
use slotsim_types::Slot;

use crate::files::{ChainPrefix, SegmentFiles, StoredBoundary, create_state_source, get_boundary_name, get_state_name};
use crate::task::RunSetup;
use crate::test_hooks::change_scenario;

#[derive(Clone, Copy)]
pub struct PlanContext<'a> {
    pub files: &'a SegmentFiles,
    pub run: &'a RunSetup,
    pub scenario: &'a Scenario,
    /// Whether the tasks run on this machine.
    pub is_machine_shared: bool,
}

pub enum PlanEvent {
    /// The files from which a task starts at this slot are durable.
    Boundary(Slot),
    Skipped(SkippedSlot),
    /// The last event. After an error of the planner itself, the remaining slots can still run as one task.
    Ended {
        planner_error: Option<anyhow::Error>,
    },
    StorageFailed(anyhow::Error),
}

/// The planner waits until each event has been received. Dropping this stops it.
pub struct Planner {
    events: Option<Receiver<PlanEvent>>,
    interrupt: Arc<AtomicBool>,
    thread: Option<thread::JoinHandle<()>>,
}

impl Planner {
    /// Stores a boundary at or soon after each of `slots`. It continues from the stored boundary at `start_slot`, or from genesis.
    pub fn start(
        PlanContext { files, run, scenario, is_machine_shared }: PlanContext,
        start_slot: Slot,
        slots: Vec<Slot>,
    ) -> Result<Planner> {
        let (config, scenario) = (run.genesis.config.clone(), change_scenario(scenario.clone(), None)?);
        let secret_keys = iter_nodes(&config).zip(run.secrets.iter().map(|secrets| secrets.signing_keys.clone()));
        let backend = Arc::new(RealBackend::new(config.clone(), &run.genesis.public_keys, secret_keys)?);
        let start: Option<StoredBoundary> =
            (start_slot > Slot::GENESIS).then(|| files.read_value(&get_boundary_name(start_slot))).transpose()?;
        let (chain, state_slots) =
            start.as_ref().map(|it| (it.chain.clone(), it.state_slots.clone())).unwrap_or_default();
        let pieces = chain.iter_names().map(|name| files.read_value(&name)).collect::<Result<Vec<_>>>()?;
        let ((sender, events), interrupt) = (sync_channel(1), Arc::<AtomicBool>::default());
        let (plan_id, last_slot) =
            (u32::from_le_bytes(generate_random_bytes()?), slots.last().copied().unwrap_or_default());
        let mut writer = PlanWriter { files: files.clone(), plan_id, chain, state_slots, last_slot, sender };
        let (files, thread_interrupt, thread_count) =
            (files.clone(), interrupt.clone(), thread::available_parallelism()?.get());
        let thread = thread::Builder::new().name("planner".into()).spawn(move || {
            let states = create_state_source(move |name| files.read_bytes(name));
            let start = start.as_ref().map(|start| PlanStart { boundary: &start.boundary, pieces: &pieces, states });
            let options = PlanOptions { thread_count, is_machine_shared, interrupt: &thread_interrupt, start };
            let result =
                plan(&PlanInputs { scenario: &scenario, config, backend }, options, slots.into_iter(), |step| {
                    writer.store_step(step).unwrap_or_else(|error| {
                        _ = writer.sender.send(PlanEvent::StorageFailed(error));
                        ControlFlow::Break(())
                    })
                });
            _ = writer.sender.send(PlanEvent::Ended { planner_error: result.err().map(Into::into) });
        })?;
        Ok(Planner { events: Some(events), interrupt, thread: Some(thread) })
    }

    pub fn try_receive_event(&self) -> Option<PlanEvent> {
        self.events.as_ref()?.try_recv().ok()
    }
}

impl Drop for Planner {
    fn drop(&mut self) {
        self.interrupt.store(true, Ordering::Relaxed);
        self.events = None;
        // It must not write into a directory that is being removed.
        _ = self.thread.take().map(thread::JoinHandle::join);
    }
}

struct PlanWriter {
    files: SegmentFiles,
    plan_id: u32,
    chain: ChainPrefix,
    state_slots: Vec<Slot>,
    /// The plan ends with the first boundary, or the first attempt at one, from this slot on.
    last_slot: Slot,
    sender: SyncSender<PlanEvent>,
}

impl PlanWriter {
    fn store_step(
        &mut self,
        PlanStep { boundary, chain: piece, states, skipped }: PlanStep,
    ) -> Result<ControlFlow<()>> {
        self.files.write_value(&self.chain.add_piece(self.plan_id), &piece)?;
        // `resume` plans a state again that a power loss has damaged.
        for (slot, state) in states {
            self.files.write_bytes(&get_state_name(slot), borsh::to_vec(&state)?, Durability::Unsynced)?;
            self.state_slots.push(slot);
        }
        let (slot, event) = match (boundary, skipped) {
            (Some(boundary), _) => {
                let slot = boundary.get_slot();
                let (chain, state_slots) = (self.chain.clone(), self.state_slots.clone());
                self.files.write_value(&get_boundary_name(slot), &StoredBoundary { chain, state_slots, boundary })?;
                (slot, PlanEvent::Boundary(slot))
            }
            (None, Some(skipped)) => (skipped.slot, PlanEvent::Skipped(skipped)),
            (None, None) => return Ok(ControlFlow::Continue(())),
        };
        self.send_event(event)?;
        Ok(if slot < self.last_slot { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
    }

    fn send_event(&self, event: PlanEvent) -> Result<()> {
        self.sender.send(event).map_err(|_| anyhow!("the coordinator has stopped"))
    }
}
