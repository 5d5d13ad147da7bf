//! The state that a prefix of the log defines. It is equal in every process.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use slotsim_types::{Nanos, NodeId};

use crate::entry::{Entry, Generation, GenerationId, InputEntry};
use crate::output::Lineage;
use crate::settings::{ProcessId, Settings};

/// The bound of a run whose clock has never been allowed to start.
pub(crate) const INITIAL_BOUND: Nanos = -1;

#[derive(Clone, Debug)]
pub(crate) struct LogState {
    pub applied_length: usize,
    pub bound: Nanos,
    pub lineage: Lineage,
    /// The generation in which each node last lost its store.
    pub loss_generations: BTreeMap<NodeId, GenerationId>,
    /// The last generation, until its `Restart`.
    unstarted_generation: Option<Arc<Generation>>,
    last_input_time: Nanos,
    input_ids: BTreeSet<(ProcessId, u64)>,
}

impl LogState {
    pub fn new(settings: &Settings) -> LogState {
        LogState {
            applied_length: 0,
            bound: INITIAL_BOUND,
            lineage: Lineage { generations: Vec::new(), node_hosts: settings.node_hosts.clone() },
            loss_generations: BTreeMap::new(),
            unstarted_generation: None,
            last_input_time: 0,
            input_ids: BTreeSet::new(),
        }
    }

    /// Applies the new entries of `prefix`, and returns their inputs with the final times.
    pub fn apply_prefix(&mut self, prefix: &[Entry]) -> Vec<InputEntry> {
        let start = std::mem::replace(&mut self.applied_length, prefix.len());
        prefix[start..].iter().filter_map(|entry| self.apply_entry(entry)).collect()
    }

    fn apply_entry(&mut self, entry: &Entry) -> Option<InputEntry> {
        match entry {
            // A proposal is repeated until its proposer sees it committed.
            _ if self.contains_entry(entry) => {}
            Entry::Generation(generation) => self.unstarted_generation = Some(generation.clone()),
            Entry::Restart(restart) => {
                let generation = self.unstarted_generation.take()?;
                self.bound = self.bound.max(restart.time - 1);
                self.loss_generations.extend(restart.losses.keys().map(|&node| (node, generation.id)));
                restart.moves.iter().for_each(|it| self.lineage.node_hosts[it.node.as_usize()] = it.to_host);
                self.lineage.generations.push((generation, restart.clone()));
            }
            Entry::Bound(time) => self.bound = *time,
            Entry::Input(input) => {
                self.input_ids.insert((input.process, input.request_id));
                self.last_input_time = input.time.max(self.bound + 1).max(self.last_input_time);
                return Some(InputEntry { time: self.last_input_time, ..input.clone() });
            }
        }
        None
    }

    /// Returns whether a bound or an input would change nothing.
    pub fn contains_entry(&self, entry: &Entry) -> bool {
        match entry {
            Entry::Generation(_) | Entry::Restart(_) => false,
            Entry::Bound(time) => *time <= self.bound,
            Entry::Input(input) => self.input_ids.contains(&(input.process, input.request_id)),
        }
    }

    pub fn get_generation(&self) -> Option<&Arc<Generation>> {
        self.lineage.generations.last().map(|(generation, _)| generation)
    }

    pub fn is_in_lineage(&self, id: GenerationId) -> bool {
        id == GenerationId::default() || self.lineage.generations.iter().rev().any(|(it, _)| it.id == id)
    }
}
