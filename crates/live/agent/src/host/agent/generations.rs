//! The agent as a driver of the supervisor: it fences its nodes, reports its stores, and starts each generation.

use std::collections::BTreeMap;
use std::time::Instant;

use anyhow::{Context, Result};
use slotsim_control::host_state::{HostPhase, HostState};
use slotsim_control::layout::iter_nodes;

use slotsim_supervisor::{GenerationId, Input, Inventory, Lineage, Output, StoreReport};
use slotsim_switch::Generation as SwitchGeneration;
use slotsim_types::{Nanos, NodeId};

use super::{Agent, PendingFence, STARTUP_TIMEOUT};
use crate::host::bound::start_bound_requests;
use crate::host::inventory::read_stores;
use crate::host::migration::{read_latest_proofs, restore_views};
use crate::host::node::{HostedNode, NodeState, RestartBlocker};
use crate::host::takeover::{Interruption, Takeover};

impl Agent {
    pub(super) fn handle_supervisor_output(&mut self, output: Output) -> Result<()> {
        self.reload_plan()?;
        match output {
            Output::RaiseBound(bound) => self.committed_bound = Some(bound),
            Output::Fence { generation, members, must_stop_nodes } => {
                let clock_time = self.context.clock.as_ref().map(|clock| {
                    let time = clock.switch.end_generation();
                    clock.connect_members(&members, self.context.host_index);
                    time
                });
                if must_stop_nodes {
                    self.nodes.values_mut().for_each(HostedNode::stop_for_recovery);
                }
                let clock_time = clock_time.filter(|_| self.has_clock_started);
                (self.pending_generation, self.pending_fence) =
                    (None, Some(PendingFence { generation, must_stop_nodes, clock_time }));
            }
            Output::Start(lineage) => self.start_generation(&lineage)?,
            Output::Exit if !self.is_exit_requested => {
                let index = self.context.host_index;
                eprintln!("host {index}: its nodes have moved to the other hosts, and the run continues without it");
                self.request_exit()?;
            }
            _ => {}
        }
        Ok(())
    }

    pub(super) fn answer_fence(&mut self) -> Result<()> {
        let is_done = |fence: &mut PendingFence| !fence.must_stop_nodes || self.nodes.values().all(HostedNode::is_idle);
        let Some(PendingFence { generation, clock_time, .. }) = self.pending_fence.take_if(is_done) else {
            return Ok(());
        };
        let stores = match self.state.generation {
            Some(_) => self.list_store_reports(),
            None => {
                self.context.check_directory()?;
                let stores = read_stores(&self.context, &self.scenario, &self.plan)?;
                self.state.unrepaired_nodes =
                    stores.iter().filter(|(_, it)| it.is_unrepaired).map(|(&node, _)| node).collect();
                stores
            }
        };
        let clock_time = clock_time.or(self.plan.get_time().filter(|&time| self.has_clock_started && time >= 0));
        let inventory = Inventory { stores, unready_nodes: self.unready_nodes.clone(), clock_time, build: None };
        self.context.supervisor.send_input(Input::Fenced { generation, inventory });
        Ok(())
    }

    /// An operator can replace the store of a node that is down, so those are read again.
    fn list_store_reports(&self) -> BTreeMap<NodeId, StoreReport> {
        let stores = &self.context.stores;
        let get_report = |node: &HostedNode| match node.state {
            NodeState::Down => stores.read_store(node.id).ok().flatten().map(|(report, _)| (node.id, report)),
            _ => stores.get_report(node.id).map(|report| (node.id, report)),
        };
        self.nodes.values().filter_map(get_report).collect()
    }

    fn start_generation(&mut self, lineage: &Lineage) -> Result<()> {
        let (context, (generation, restart)) =
            (self.context.clone(), lineage.generations.last().context("the lineage is empty")?);
        let is_admission = self.state.generation.is_none();
        let wall_time = self.plan.get_time().filter(|_| context.clock.is_none());
        self.start_time = wall_time.map_or(restart.time, |time| time.max(0));
        let takeover = Takeover {
            context: &context,
            lineage,
            generation: generation.id,
            start_time: self.start_time,
            interruption: self.find_interruption(restart.time),
            wall_time_lost: match is_admission {
                true => HostState::measure_age(&context.layout, context.host_index),
                false => self.clock_moved_at.1.elapsed().as_nanos() as Nanos,
            },
        };
        let is_new =
            |id: &NodeId| lineage.node_hosts[id.as_usize()] == context.host_index && !self.nodes.contains_key(id);
        let new_nodes = Vec::from_iter(iter_nodes(&context.config).filter(is_new));
        if is_admission {
            (self.started_at, self.startup_deadline) = (Instant::now(), self.stopwatch.read_time() + STARTUP_TIMEOUT);
            context.claim_directory()?;
            let proofs =
                [read_latest_proofs(&context.layout, &context.config), self.plan.latest_proofs.clone()].concat();
            let is_unstamped = |&node: &NodeId| context.stores.read_generation(node) == GenerationId::default();
            let nodes =
                new_nodes.iter().copied().filter(|node| !proofs.is_empty() && !restart.losses.contains_key(node));
            restore_views(&context.layout, &context.config, &Vec::from_iter(nodes.filter(is_unstamped)), &proofs)?;
            self.skip_actions(if self.start_time > 0 { self.start_time } else { Nanos::MIN }, &new_nodes);
        }
        for node in self.nodes.values_mut() {
            takeover.apply_loss(node.id, self.start_time)?;
            node.restart_blocker.take_if(|blocker| matches!(blocker, RestartBlocker::Recovery));
        }
        takeover.adopt_nodes(&new_nodes, {
            let unrepaired_nodes = &self.state.unrepaired_nodes;
            move |node| unrepaired_nodes.contains(&node)
        })?;
        new_nodes.into_iter().for_each(|id| self.add_node(id, takeover.interruption.is_some()));
        if let Some(clock) = &context.clock {
            clock.switch.update_scheduler(|scheduler| scheduler.set_start_time(restart.time));
            if !self.has_clock_started {
                clock.table.raise_time(restart.time);
                // The checker needs the earlier events of this host before its limit lets another round end.
                clock.table.raise_watermark(restart.time);
            }
            let (members, node_hosts) = (generation.members.clone(), lineage.node_hosts.as_slice().into());
            self.pending_generation = Some(SwitchGeneration { number: generation.id.number, members, node_hosts });
        }
        self.api_addresses = self.plan.membership.list_api_addresses(&context.genesis.addresses);
        if context.bundle.is_some() {
            slotsim_node::write_api_addresses(
                &context.layout.get_genesis_cache_path(context.host_index),
                &self.api_addresses,
            )?;
        }
        (self.state.generation, self.is_report_due) = (Some(generation.id), true);
        Ok(())
    }

    fn find_interruption(&self, restart_time: Nanos) -> Option<Interruption> {
        if self.state.generation.is_none() && self.plan.interrupted_at == Some(restart_time - 1) {
            Some(Interruption::Resume { min_time: self.state.time.min(restart_time - 1).max(self.plan.checked_time) })
        } else {
            (self.start_time > 0 || self.plan.get_time() >= Some(0)).then_some(Interruption::HostFailure)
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
            start_bound_requests(self.context.clone(), self.clock_reading.clone())?;
        }
        Ok(self.pending_generation.take())
    }
}
