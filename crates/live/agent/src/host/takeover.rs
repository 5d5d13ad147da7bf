//! Prepares the files of the nodes that a generation starts on a host: their keys, event logs and stores.

use std::fs;

use anyhow::{Context, Result};
use rayon::prelude::*;
use slotsim_results::{FailureKind, Measurement};
use slotsim_supervisor::{GenerationId, Lineage, LossCause};
use slotsim_types::{Nanos, NodeId, ProtocolTime};

use super::jobs::JobContext;
use crate::log_entries::iter_log_entries;

/// The failure after which nodes start again.
#[derive(Clone, Copy)]
pub enum Interruption {
    /// All nodes had ended, no earlier than `min_time` as far as the checker and the host know.
    Resume {
        min_time: ProtocolTime,
    },
    HostFailure,
}

pub struct Takeover<'a> {
    pub context: &'a JobContext,
    pub lineage: &'a Lineage,
    pub generation: GenerationId,
    pub start_time: ProtocolTime,
    /// `None` at the first start of the run.
    pub interruption: Option<Interruption>,
    pub wall_time_lost: Nanos,
}

impl Takeover<'_> {
    /// Returns why a generation has declared the store of `node` lost, unless a host has applied that. Also returns the
    /// generation in which this host had taken the store over.
    fn find_loss(&self, node: NodeId) -> Result<Option<(LossCause, GenerationId)>> {
        let (mut generations, JobContext { stores, host_index, .. }) =
            (self.lineage.generations.iter().rev(), self.context);
        let change = generations.find(|(_, start)| start.losses.contains_key(&node) || start.is_returning(node));
        let loss = change.and_then(|(it, start)| Some((it.id, *start.losses.get(&node)?)));
        let Some((lost_in, cause)) = loss else { return Ok(None) };
        let stamped_in =
            stores.get_report(node).map_or_else(|| stores.read_generation(node), |it| Ok(it.version.generation))?;
        let is_applied = stamped_in >= lost_in && self.lineage.generations.iter().any(|(it, _)| it.id == stamped_in);
        let adoption = generations.find(|(_, it)| it.restarted_hosts.contains(host_index) && !it.is_admission_only());
        Ok((!is_applied).then(|| (cause, adoption.map(|(generation, _)| generation.id).unwrap_or_default())))
    }

    /// Applies the loss of the store of `node`, which is down, if it has one.
    pub fn apply_loss(&self, node: NodeId, time: ProtocolTime) -> Result<()> {
        let Some((cause, adopted_in)) = self.find_loss(node)? else { return Ok(()) };
        self.context.log_measurements(node, time, [Measurement::DiskLost(node)])?;
        self.context.stores.isolate_store(node, cause, adopted_in)?;
        self.context.stores.mark_unrepaired(node, self.generation)
    }

    /// Records that later entries of the event log may be lost, because nothing tells a power loss from SIGKILL. Returns
    /// the time of the last one.
    fn close_event_log(&self, node: NodeId) -> Result<ProtocolTime> {
        let JobContext { layout, config, .. } = self.context;
        let path = layout.get_node_arguments(config, node).event_log;
        let mut end_time = iter_log_entries(&path).map(|entry| entry.time).fold(ProtocolTime::ZERO, Ord::max);
        // The checker must not read the events of another timeline.
        if end_time > self.start_time + config.timing.slot_duration {
            let target = path.with_extension(format!("lost-{}", self.generation.number));
            fs::rename(&path, target).with_context(|| format!("cannot rename {}", path.display()))?;
            end_time = ProtocolTime::ZERO;
        }
        self.context.log_measurements(node, end_time, [Measurement::NodeUnobserved(node)])?;
        Ok(end_time)
    }

    /// Takes over `nodes`, which have not run in this process. `is_unrepaired` adds to what their stamps say.
    pub fn adopt_nodes(&self, nodes: &[NodeId], is_unrepaired: impl Fn(NodeId) -> bool + Sync) -> Result<()> {
        let context = self.context;
        context.write_node_files(nodes)?;
        let adopt_store = |&node: &NodeId| context.stores.adopt_store(node, self.generation, is_unrepaired(node));
        let Some(interruption) = self.interruption else {
            return nodes
                .par_iter()
                .try_for_each(|node| self.apply_loss(*node, ProtocolTime::ZERO).and_then(|()| adopt_store(node)));
        };
        let find_previous_host = |node| {
            let (_, start) = self.lineage.generations.last().filter(|(_, start)| !start.is_returning(node))?;
            start.moves.iter().find(|it| it.node == node).map(|it| it.from_host)
        };
        let resident_nodes = nodes.par_iter().filter(|&&node| find_previous_host(node).is_none());
        let log_end_time = resident_nodes
            .map(|&node| self.close_event_log(node))
            .try_reduce(|| ProtocolTime::ZERO, |a, b| Ok(a.max(b)))?;
        let has_intact_store =
            nodes.iter().map(|&node| self.find_loss(node)).collect::<Result<Vec<_>>>()?.contains(&None);
        nodes.par_iter().try_for_each(|&node| {
            let host = Some(find_previous_host(node).unwrap_or(context.host_index) as u32);
            let (time, kind, host) = match interruption {
                // The directory of a lost host does not show when its nodes ended.
                Interruption::Resume { min_time } => {
                    let end_time =
                        if has_intact_store { log_end_time.min(self.start_time - 1) } else { self.start_time - 1 };
                    (end_time.max(min_time), FailureKind::Resume, None)
                }
                Interruption::HostFailure if self.find_loss(node)?.is_some() => {
                    (self.start_time, FailureKind::HostLost, host)
                }
                Interruption::HostFailure => (self.start_time, FailureKind::HostRestart, host),
            };
            let failure =
                Measurement::UnplannedFailure { kind, node: Some(node), host, wall_time_lost: self.wall_time_lost };
            context.log_measurements(node, time, [Measurement::NodeDown(node)])?;
            self.apply_loss(node, time)?;
            // Nothing has recorded the version of a store without a stamp, so only its start shows whether it is an old copy.
            let replacement = (!context.stores.has_stamp(node)?).then_some(Measurement::DiskReplaced(node));
            context.log_measurements(node, time, [failure].into_iter().chain(replacement))?;
            adopt_store(&node)
        })
    }
}
