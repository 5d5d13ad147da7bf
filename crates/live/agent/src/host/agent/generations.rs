//! The agent as a driver of the supervisor: it fences its nodes, reports its stores, and starts each generation.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::net::TcpListener;
use std::thread;
use std::time::Instant;

use anyhow::{Context, Result};
use slotsim_control::host_state::{HostPhase, HostState};
use slotsim_control::layout::iter_nodes;
use slotsim_regeneration::is_unrebuilt;
use slotsim_store::list_checkpoint_times;
use slotsim_supervisor::{GenerationId, Input, Inventory, Lineage, Output, Start, StoreReport};
use slotsim_switch::Generation as SwitchGeneration;
use slotsim_types::{Nanos, NodeId, ProtocolTime};

use super::{Agent, AgentEvent, PendingFence, STARTUP_TIMEOUT};
use crate::host::bound::start_bound_requests;
use crate::host::inventory::read_stores;
use crate::host::io_errors::retry_io_errors;
use crate::host::migration::{read_latest_proofs, record_expired_shards, restore_views};
use crate::host::node::{HostedNode, NodeState, RestartBlocker};
use crate::host::replay_record::read_replay_commit;
use crate::host::takeover::{Interruption, Takeover};
use crate::host_part::remove_checkpoints;

impl Agent {
    pub(super) fn handle_supervisor_output(&mut self, output: Output) -> Result<()> {
        self.reload_plan()?;
        match output {
            Output::RaiseBound(bound) => self.committed_bound = Some(bound),
            Output::RaisePublishedSlot(slot) => self.clock_reading.raise_published_slot(slot),
            Output::Fence { generation, members, must_stop_nodes } => {
                self.clock_reading.raise_latest_generation(generation.number);
                self.halt_clock();
                self.context.clock.iter().for_each(|clock| clock.connect_members(&members, self.context.host_index));
                for node in self.nodes.values_mut().filter(|_| must_stop_nodes) {
                    // On the protocol clock the restart records the outage, if it takes place.
                    node.is_outage_recorded |= self.is_halted && !node.is_kill_due;
                    node.stop_for_recovery();
                }
                self.pending_fence = Some(PendingFence { generation, must_stop_nodes });
            }
            Output::VerifyCheckpoint { generation, checkpoint, nodes } => {
                let (context, events) = (self.context.clone(), self.event_sender.clone());
                thread::spawn(move || {
                    let error = context.verify_checkpoint(generation, &checkpoint, nodes).err()?;
                    events.send(AgentEvent::CheckpointUnreadable(error.context("cannot verify the checkpoint"))).ok()
                });
            }
            Output::TakeCheckpoint(plan) if !self.is_halted => self.plan_checkpoint(plan),
            Output::CheckpointComplete(checkpoint) if self.state.generation.is_some() => {
                // The next checkpoint or replay repeats a rename that has failed.
                _ = self
                    .plan
                    .log
                    .as_ref()
                    .map(|log| self.context.isolate_moved_nodes(&log.lineage, checkpoint.id.generation));
                let context = self.context.clone();
                self.pool.spawn_fifo(move || context.remove_moved_directories());
                self.prune_checkpoints(checkpoint.id, checkpoint.id)
            }
            Output::Start(lineage) => self.start_generation(&lineage)?,
            Output::EndReplay(generation) => self.end_replay(generation)?,
            Output::FinishRebuild { generation, nodes } => self.finish_rebuild(generation, nodes),
            Output::Exit if !self.is_exit_requested => {
                let index = self.context.host_index;
                eprintln!("host {index}: its nodes have moved to the other hosts, and the run continues without it");
                self.request_exit()?;
            }
            Output::RefuseHandover if !self.is_exit_requested => {
                eprintln!("host {}: no other host can take its nodes now, so it stops them", self.context.host_index);
                self.request_exit()?;
            }
            _ => {}
        }
        Ok(())
    }

    /// Asks the other hosts to take the nodes. If they cannot, or at a second request, the host exits at once.
    pub(super) fn begin_handover(&mut self) -> Result<()> {
        let can_move_nodes = self.context.bundle.is_some() && self.context.clock.is_some() && self.has_clock_started;
        if !can_move_nodes || self.stop_requested_at.is_some() || std::mem::replace(&mut self.is_leaving, true) {
            return self.request_exit();
        }
        eprintln!(
            "host {}: it hands its nodes to the other hosts; a second signal stops it at once",
            self.context.host_index
        );
        self.context.supervisor.send_input(Input::Leave);
        Ok(())
    }

    pub(super) fn answer_fence(&mut self) -> Result<()> {
        let is_replay_busy =
            self.replay.as_ref().is_some_and(|replay| replay.phase.delays_fence(self.stopwatch.read_time()));
        let is_done = |fence: &mut PendingFence| match fence.must_stop_nodes
            || (self.is_halted && self.stop_requested_at.is_some())
        {
            _ if is_replay_busy => false,
            true => self.nodes.values().all(HostedNode::is_idle),
            false => !(self.is_halted && self.nodes.values().any(HostedNode::is_changing)),
        };
        let Some(PendingFence { generation, .. }) = self.pending_fence.take_if(is_done) else {
            return Ok(());
        };
        // A restart from the disks may lose a slot that is not published.
        self.clock_reading.reset_saved_slot();
        let mut stores = match self.state.generation {
            Some(_) => self.list_store_reports()?,
            None => {
                self.context.check_directory()?;
                // A refused `resume` must change no file.
                self.staged_logs = None;
                self.staged_logs = self.context.stage_previous_journal()?;
                let stores = read_stores(&self.context, &self.scenario, &self.plan)?;
                self.state.unrepaired_nodes =
                    stores.iter().filter(|(_, it)| it.is_unrepaired).map(|(&node, _)| node).collect();
                stores
            }
        };
        for (&node, store) in &mut stores {
            let directory = self.context.layout.get_node_arguments(&self.context.config, node).data_directory;
            store.is_rebuilding = is_unrebuilt(&directory);
            store.checkpoint_time = retry_io_errors(|| Ok(list_checkpoint_times(&directory)?))?.into_iter().max();
        }
        let is_wall_clock_running = self.has_clock_started && self.context.clock.is_none();
        let clock_time = self.plan.get_time().filter(|&time| is_wall_clock_running && time >= ProtocolTime::ZERO);
        let build = Some(slotsim_results::get_build_id()?.to_string());
        let final_generation = self.state.generation.is_none().then(|| self.context.read_final_generation());
        let is_occupied = |address| TcpListener::bind(address).is_err_and(|it| it.kind() == ErrorKind::AddrInUse);
        let inventory = Inventory {
            stores,
            unready_nodes: self.unready_nodes.clone(),
            clock_time,
            build,
            final_generation: final_generation.transpose()?.flatten(),
            occupied_ports: self.plan.list_occupied_ports(&self.context.genesis, self.context.host_index, is_occupied),
            replay_commit: read_replay_commit(
                &self.context.layout.get_replay_commit_path(self.context.host_index),
                &self.context.stores,
            )?,
        };
        self.context.supervisor.send_input(Input::Fenced { generation, inventory });
        Ok(())
    }

    /// An operator can replace the store of a node that is down, so those are read again.
    fn list_store_reports(&self) -> Result<BTreeMap<NodeId, StoreReport>> {
        let stores = &self.context.stores;
        let get_report = |node: &HostedNode| match node.state {
            NodeState::Down => stores.read_report(node.id).transpose().map(|report| Ok((node.id, report?))),
            _ => stores.get_report(node.id).map(|report| Ok((node.id, report))),
        };
        let mut reports: BTreeMap<_, _> = self.nodes.values().filter_map(get_report).collect::<Result<_>>()?;
        if let Some((log, generation)) = self.plan.log.as_ref().zip(self.state.generation) {
            // A moved node stays in `nodes` until its process has ended.
            let is_hosted = |node| self.nodes.contains_key(&node);
            reports.extend(self.context.read_moved_stores(&log.lineage, generation, is_hosted)?);
        }
        Ok(reports)
    }

    fn start_generation(&mut self, lineage: &Lineage) -> Result<()> {
        let (context, (generation, start)) =
            (self.context.clone(), lineage.generations.last().context("the lineage is empty")?);
        let wall_time = self.plan.get_time().filter(|_| context.clock.is_none());
        (self.start_time, self.is_halted) = (wall_time.map_or(start.time, |time| time.max(ProtocolTime::ZERO)), false);
        if self.state.generation.is_none() {
            // The stop was that of another coordinator, and no node has run yet.
            if !self.is_exit_requested && !self.plan.is_stop_requested && self.stop_requested_at.take().is_some() {
                self.state.phase = HostPhase::Starting;
            }
            (self.started_at, self.startup_deadline) = (Instant::now(), self.stopwatch.read_time() + STARTUP_TIMEOUT);
            self.staged_logs = None;
            let (previous_journal, events) = (context.apply_previous_journal()?, self.event_sender.clone());
            context.claim_directory()?;
            if let Some(journal) = previous_journal.as_ref().filter(|_| start.is_admission_only()) {
                context.preserve_flush_positions(journal, lineage)?;
            }
            context.layout.remove_completion(context.host_index)?;
            context
                .start_journal(previous_journal, start.time, move |error| _ = events.send(AgentEvent::Failed(error)))?;
        }
        match start.get_replay() {
            Some(_) if self.is_exit_requested => {}
            Some(replay) => self.begin_replay(lineage, replay)?,
            None => self.restart_nodes(lineage, generation.id, start)?,
        }
        if context.clock.is_some() {
            let (members, node_hosts) = (generation.members.clone(), lineage.node_hosts.as_slice().into());
            self.pending_generation = Some(SwitchGeneration { number: generation.id.number, members, node_hosts });
        }
        self.api_addresses = self.plan.list_api_addresses(&context.genesis);
        if context.bundle.is_some() {
            slotsim_node::write_api_addresses(
                &context.layout.get_genesis_cache_path(context.host_index),
                &self.api_addresses,
            )?;
        }
        (self.state.generation, self.is_report_due) = (Some(generation.id), true);
        Ok(())
    }

    pub(super) fn list_new_nodes(&self, lineage: &Lineage) -> Vec<NodeId> {
        let is_new =
            |id: &NodeId| lineage.node_hosts[id.as_usize()] == self.context.host_index && !self.nodes.contains_key(id);
        iter_nodes(&self.context.config).filter(is_new).collect()
    }

    /// Starts the nodes that do not run from their disks. On the protocol clock none runs.
    fn restart_nodes(&mut self, lineage: &Lineage, generation: GenerationId, start: &Start) -> Result<()> {
        let (context, is_admission) = (self.context.clone(), self.state.generation.is_none());
        let takeover = Takeover {
            context: &context,
            lineage,
            generation,
            start_time: self.start_time,
            interruption: self.find_interruption(start.time),
            wall_time_lost: match is_admission {
                true => HostState::measure_age(&context.layout, context.host_index),
                false => self.clock_moved_at.1.elapsed().as_nanos() as Nanos,
            },
        };
        if context.clock.is_some() {
            let moved_nodes = self.nodes.keys().filter(|id| lineage.node_hosts[id.as_usize()] != context.host_index);
            moved_nodes.for_each(|&id| context.stores.forget_store(id));
            (self.nodes, self.replay) = Default::default();
        }
        let new_nodes = self.list_new_nodes(lineage);
        for &node in &new_nodes {
            // The takeover records what the log lacks.
            context.table.set_event_log_length(node, 0);
            slotsim_store::discard_seal(&context.layout.get_node_arguments(&context.config, node).data_directory)?;
        }
        if is_admission {
            let proofs =
                [read_latest_proofs(&context.layout, &context.config), self.plan.latest_proofs.clone()].concat();
            let is_unstamped =
                |&node: &NodeId| context.stores.read_generation(node).is_ok_and(|it| it == GenerationId::default());
            let nodes = new_nodes.iter().copied().filter(|node| !proofs.is_empty() && !start.losses.contains_key(node));
            restore_views(&context.layout, &context.config, &Vec::from_iter(nodes.filter(is_unstamped)), &proofs)?;
            if context.clock.is_some() {
                let nodes = new_nodes.iter().copied().filter(|node| !start.losses.contains_key(node));
                record_expired_shards(&context.layout, &context.config, &Vec::from_iter(nodes))?;
            }
        }
        if self.nodes.is_empty() {
            self.skip_actions(
                if self.start_time > ProtocolTime::ZERO { self.start_time } else { ProtocolTime::MIN },
                &new_nodes,
            );
        }
        for node in self.nodes.values_mut() {
            takeover.apply_loss(node.id, self.start_time)?;
            node.restart_blocker.take_if(|blocker| matches!(blocker, RestartBlocker::Recovery));
        }
        takeover.adopt_nodes(&new_nodes, {
            let unrepaired_nodes = &self.state.unrepaired_nodes;
            move |node| unrepaired_nodes.contains(&node)
        })?;
        for id in new_nodes {
            self.add_node(id, takeover.interruption.is_some());
        }
        if let Some(clock) = &context.clock {
            let nodes = Vec::from_iter(self.nodes.keys().copied());
            context.get_regenerator()?.restart_from_stores(&nodes)?;
            clock.switch.rewind_clock(start.time, start.time);
            clock.table.raise_time(start.time);
            // The checker needs the earlier events of this host before its limit lets another round end.
            clock.table.raise_watermark(start.time);
            remove_checkpoints(&context.layout, &context.config, context.host_index, &nodes);
            self.start_guide(lineage, None);
        }
        Ok(())
    }

    fn find_interruption(&self, restart_time: ProtocolTime) -> Option<Interruption> {
        if self.state.generation.is_none() && self.plan.interrupted_at == Some(restart_time - 1) {
            Some(Interruption::Resume { min_time: self.state.time.min(restart_time - 1).max(self.plan.checked_time) })
        } else {
            (self.start_time > ProtocolTime::ZERO || self.plan.get_time() >= Some(ProtocolTime::ZERO))
                .then_some(Interruption::HostFailure)
        }
    }

    fn add_node(&mut self, id: NodeId, has_run: bool) {
        let mut node = HostedNode::new(id, has_run, self.active_faults[id.as_usize()]);
        for restart in self.missed_restarts.remove(&id).unwrap_or_default() {
            node.add_disk_fault(&self.context.config, restart);
        }
        self.unready_nodes.extend((has_run && self.context.clock.is_none()).then_some(id));
        self.nodes.insert(id, node);
    }

    /// Records in their stamps that the unrepaired ones among `ready_nodes` have repaired their stores.
    pub(super) fn record_repairs(&self, ready_nodes: impl Iterator<Item = NodeId>) {
        for node in ready_nodes.filter(|node| self.nodes[node].is_listening()) {
            if let Some(report) = self.context.stores.get_report(node).filter(|report| report.is_unrepaired) {
                let context = self.context.clone();
                // A store whose stamp cannot be written stays unrepaired, and the next report repeats the write.
                self.pool.spawn_fifo(move || _ = context.stores.mark_repaired(node, report.version));
            }
        }
    }

    /// Lets the nodes run once the coordinator has started the clock. Returns a generation that may begin once the protocol clock
    /// holds them.
    pub(super) fn start_clock(&mut self) -> Result<Option<SwitchGeneration>> {
        if self.state.phase != HostPhase::Running || (self.context.clock.is_some() && self.pending_generation.is_none())
        {
            return Ok(None);
        }
        if !std::mem::replace(&mut self.has_clock_started, true) {
            let config = &self.context.config;
            let final_time = config.get_slot_start(self.plan.get_final_slot(config, &self.scenario) + 1);
            start_bound_requests(self.context.clone(), self.clock_reading.clone(), final_time)?;
        }
        Ok(self.pending_generation.take())
    }
}
