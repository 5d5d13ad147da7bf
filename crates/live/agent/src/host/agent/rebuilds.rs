//! Finishes the rebuild of stores after a failed replay. A restart from the disks discards the catalog that it needs.

use std::collections::BTreeSet;
use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::{Result, ensure};
use slotsim_control::stopwatch::{ChangeTimer, Stopwatch};
use slotsim_regeneration::is_unrebuilt;
use slotsim_supervisor::{GenerationId, Input, Lineage};
use slotsim_types::NodeId;

use super::disk_faults::has_disk_mode;
use super::{Agent, AgentEvent, ReplayPhase};
use crate::host::jobs::JobContext;
use crate::host::replay_jobs::Preparation;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Agent {
    /// Answers [`slotsim_supervisor::Output::FinishRebuild`].
    pub(super) fn finish_rebuild(&mut self, generation: GenerationId, mut nodes: BTreeSet<NodeId>) {
        // Outside a replay the regenerator is already writing the stores.
        let log = self.plan.log.clone().filter(|_| self.replay.is_some());
        if let Some(replay) = &mut self.replay {
            // The catalog of the checkpoint would restore what a later fault has erased.
            let actions = self.timeline.list_actions(replay.start_time..=replay.end_time);
            actions.iter().filter(|it| has_disk_mode(it.action)).for_each(|it| _ = nodes.remove(&it.node));
            // It delays the next fence, and thus the next use of the catalog.
            replay.phase = ReplayPhase::Preparing;
        }
        // The run must not stop for a rebuild without which it may be able to continue.
        let idle_timeout = self.plan.host_timeout / 2;
        let (context, events) = (self.context.clone(), self.event_sender.clone());
        thread::spawn(move || {
            nodes.retain(|&node| context.has_finished_replay(node));
            let result = log.map_or(Ok(()), |log| {
                let result = context.start_rebuild(&log.lineage, &nodes);
                _ = events.send(AgentEvent::CatalogRestored);
                result
            });
            if let Err(error) = result.and_then(|()| context.wait_for_rebuild(&nodes, idle_timeout)) {
                eprintln!("warning: host {} cannot rebuild its stores for the restart: {error:#}", context.host_index);
            }
            nodes.retain(|&node| context.is_store_rebuilt(node));
            context.supervisor.send_input(Input::RebuildFinished { generation, nodes });
        });
    }
}

impl JobContext {
    /// Only the end of a replay writes a generation into the log of a replaced store, so an earlier copy has none.
    fn has_finished_replay(&self, node: NodeId) -> bool {
        matches!(self.stores.read_store(node), Ok(Some((_, progress))) if progress.generation.is_some())
    }

    fn is_store_rebuilt(&self, node: NodeId) -> bool {
        let directory = self.layout.get_node_arguments(&self.config, node).data_directory;
        !is_unrebuilt(&directory) && directory.is_dir()
    }

    /// The failed replay has changed the catalog, so this loads it again from the checkpoint.
    fn start_rebuild(&self, lineage: &Lineage, nodes: &BTreeSet<NodeId>) -> Result<()> {
        let preparation = self.load_checkpoint(lineage, &Vec::from_iter(nodes.iter().copied()))?;
        ensure!(matches!(preparation, Preparation::Ready(..)), "the checkpoint cannot be loaded");
        self.get_regenerator().map(|regenerator| regenerator.regenerate_from_checkpoint())
    }

    fn wait_for_rebuild(&self, nodes: &BTreeSet<NodeId>, idle_timeout: Duration) -> Result<()> {
        let (regenerator, mut stopwatch, mut timer) =
            (self.get_regenerator()?, Stopwatch::start(), ChangeTimer::default());
        while !nodes.iter().all(|&node| self.is_store_rebuilt(node)) {
            regenerator.check_recipes()?;
            ensure!(
                timer.measure_age(regenerator.get_step_count(), stopwatch.read_time()) < idle_timeout,
                "{} has made no progress for {idle_timeout:?}",
                regenerator.get_wait_cause().unwrap_or("the rebuild".into())
            );
            sleep(POLL_INTERVAL);
        }
        Ok(())
    }
}
