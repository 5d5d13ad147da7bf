//! The first stage of a plan: turns each reported state of the virtual run into a program for its new blocks, and a boundary.

use crate::{
    boundary::Boundary,
    chain_piece::PieceContents,
    definition::Definition,
    error::{PlanError, Result},
    program::{Compilation, Compiler, Program},
    tables::Tables,
};
use slotsim_regeneration::STATE_INTERVAL_SLOTS;
use slotsim_types::{Digest, Slot};
use slotsim_virtual::planning::{ChainEntries, PlanningEngine, SavedCluster, StateReport};
use std::ops::Range;

/// After the scenario's last slot, the plan ends if a boundary has moved by this many slots.
const MAX_FINAL_DELAY_SLOTS: u64 = 64;

/// Without a boundary, the nodes are inspected this often, so that the preimages do not accumulate. A standard slot has 0.3 MB of them.
const MAX_PREIMAGE_AGE_SLOTS: u64 = 384;

/// A slot at which a boundary was due and is impossible.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SkippedSlot {
    pub slot: Slot,
    pub reason: String,
}

pub struct CompiledStep {
    pub slots: Range<Slot>,
    /// Computes the real values of the piece's entries.
    pub program: Program,
    /// It has no real entry and no value yet.
    pub piece: PieceContents,
    /// The keys of the piece's values.
    pub value_keys: Vec<Digest>,
    /// The root of the state that the next program starts from.
    pub tip_root: Digest,
    pub boundary: Option<Boundary>,
    pub skipped: Option<SkippedSlot>,
}

pub struct StepCompiler<'a> {
    engine: &'a PlanningEngine,
    tables: Tables,
    final_slot: Slot,
    /// Those of the previous report.
    slot: Slot,
    chain: ChainEntries,
    /// That of the latest [`StepCompiler::inspect_nodes`].
    inspected_slot: Slot,
    /// A program can load the stored states up to this slot, which precede this plan, and the state with `tip_root`.
    initial_state_slot: Slot,
    tip_root: Option<Digest>,
    /// That of the latest stored state.
    state_slot: Slot,
    /// The slot of a desired boundary that has not been placed.
    due_slot: Option<Slot>,
}

impl<'a> StepCompiler<'a> {
    /// `tables` are those of `start`.
    pub fn new(engine: &'a PlanningEngine, tables: Tables, start: Option<&SavedCluster>, final_slot: Slot) -> Self {
        let state_slot = tables.stored_states.values().copied().max().unwrap_or_default();
        StepCompiler {
            engine,
            tables,
            final_slot,
            slot: start.map_or(Slot::GENESIS, SavedCluster::get_slot),
            chain: start.map(|start| start.get_chain().clone()).unwrap_or_default(),
            inspected_slot: Slot::GENESIS,
            initial_state_slot: state_slot,
            tip_root: None,
            state_slot,
            due_slot: None,
        }
    }

    pub fn compile_step(
        &mut self,
        StateReport { cluster, preimages, is_desired }: StateReport,
    ) -> Result<CompiledStep> {
        let slot = cluster.get_slot();
        self.tables.preimages.extend(preimages);
        self.due_slot = self.due_slot.or(is_desired.then_some(slot));
        let mut step = self.compile_chain(&cluster)?;
        if self.due_slot.is_none() && slot < self.inspected_slot + MAX_PREIMAGE_AGE_SLOTS {
            return Ok(step);
        }
        let failure = self.inspect_nodes(&cluster)?;
        match (self.due_slot, failure) {
            (None, _) => {}
            (Some(_), None) => {
                (step.boundary, self.due_slot) = (Some(Boundary::new(&cluster, &self.tables.node_definitions)), None)
            }
            (Some(due_slot), Some(reason)) if slot > self.final_slot.max(due_slot + MAX_FINAL_DELAY_SLOTS) => {
                return Err(PlanError::NoBoundary { slot: due_slot, reason });
            }
            (Some(_), Some(reason)) => step.skipped = Some(SkippedSlot { slot, reason }),
        }
        Ok(step)
    }

    /// Keeps only the definitions that the nodes of `cluster` depend on. Returns why they cannot be converted, if so.
    fn inspect_nodes(&mut self, cluster: &SavedCluster) -> Result<Option<String>> {
        let mut compiler = Compiler::new(&self.tables);
        compiler.add_cluster(self.engine, cluster)?;
        let Compilation { mut definitions, failure, .. } =
            compiler.finish(|root| self.tables.stored_states.contains_key(root));
        definitions.retain(|key, _| !self.tables.chain_definitions.contains_key(key));
        (self.tables.node_definitions, self.tables.preimages) = (definitions, Vec::new());
        self.inspected_slot = cluster.get_slot();
        Ok(failure)
    }

    fn compile_chain(&mut self, cluster: &SavedCluster) -> Result<CompiledStep> {
        let (slots, chain) = (self.slot..cluster.get_slot(), cluster.get_chain());
        let heights = chain.count_shared_entries(&self.chain).min(self.chain.len())..chain.len();
        let heights = heights.filter(|&height| chain.find_entry(height) != self.chain.find_entry(height));
        let mut piece = PieceContents::default();
        piece.modelled_entries.extend(heights.map(|height| (height, chain.get_entry(height).into_owned())));
        for (_, entry) in &piece.modelled_entries {
            while self.state_slot + STATE_INTERVAL_SLOTS <= entry.block.slot {
                self.state_slot = self.state_slot + STATE_INTERVAL_SLOTS;
                piece.stored_states.push((entry.block.pre_state, self.state_slot));
            }
        }
        let tip_root = chain.find_tip().map_or(self.tables.genesis_root, |tip| tip.pre_state);

        let mut compiler = Compiler::new(&self.tables);
        compiler.add_value(&piece.modelled_entries);
        piece.stored_states.iter().for_each(|&(root, _)| compiler.keep_state(root));
        compiler.keep_state(tip_root);
        let is_initial =
            |root: &_| self.tables.stored_states.get(root).is_some_and(|&slot| slot <= self.initial_state_slot);
        let Compilation { program, definitions, failure } =
            compiler.finish(|root| self.tip_root == Some(*root) || is_initial(root));
        if let Some(reason) = failure {
            return Err(PlanError::NoBoundary { slot: self.due_slot.unwrap_or(slots.end), reason });
        }

        // An Ed25519 signature is cheaper to repeat than to keep.
        let steps = program.inner_steps.iter().chain(&program.leaf_steps);
        let keys = steps.filter(|(_, it)| !matches!(it, Definition::Signature(_))).map(|&(key, _)| key);
        let keys =
            keys.chain(program.states.iter().map(|&(root, _)| root)).chain(program.payloads.keys().map(|it| it.1));
        let value_keys = keys.filter(|&key| self.tables.evaluated_keys.insert(key)).collect();
        piece.definitions.extend(definitions.into_iter().filter(|(key, definition)| {
            matches!(definition, Definition::Payload(_) | Definition::State { .. })
                && !self.tables.chain_definitions.contains_key(key)
        }));
        self.tables.chain_definitions.extend(piece.definitions.iter().cloned());
        self.tables.stored_states.extend(piece.stored_states.iter().copied());
        (self.slot, self.chain, self.tip_root) = (slots.end, chain.clone(), Some(tip_root));
        Ok(CompiledStep { slots, program, piece, value_keys, tip_root, boundary: None, skipped: None })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_scenario::{Overrides, Scenario};
    use slotsim_types::NodeId;
    use slotsim_virtual::planning::NextReport;

    const WINNER: NodeId = NodeId(4);
    const LOSER: NodeId = NodeId(5);

    /// Returns the boundary for slot 6 and the skipped slots, if the payloads of `builder` up to `last_slot` have no preimage.
    fn find_boundary(builder: NodeId, last_slot: Slot) -> Result<(Slot, Vec<Slot>)> {
        let text = "slots = 10\nvalidators.count = 4\nbuilders = { count = 2, win_shares = [1.0] }";
        let scenario = Scenario::parse("case", text, &Overrides::default(), &slotsim_core::voting::list_rule_names());
        let engine = PlanningEngine::new(&scenario.unwrap())?;
        let mut compiler = StepCompiler::new(&engine, Tables::new(&engine), None, Slot(18));
        let (mut result, mut skipped_slots) = (None, Vec::new());
        engine.run(None, (1, &|| false), [Slot(6)].into_iter(), |mut report| {
            report.preimages[0].retain(|_, preimage| {
                let payload = borsh::from_slice::<(String, Digest, Slot, NodeId, u32)>(preimage);
                !payload.is_ok_and(|(_, _, slot, id, _)| id == builder && slot <= last_slot)
            });
            let step = compiler.compile_step(report);
            skipped_slots.extend(step.iter().flat_map(|step| &step.skipped).map(|skipped| skipped.slot));
            result = step.map(|step| step.boundary.map(|boundary| boundary.get_slot())).transpose();
            if result.is_none() { NextReport::AtEarliestSlot } else { NextReport::Never }
        })?;
        Ok((result.unwrap()?, skipped_slots))
    }

    #[test]
    fn boundary_moves_until_no_node_has_a_value_without_a_preimage() {
        assert_eq!(find_boundary(LOSER, Slot::GENESIS).unwrap(), (Slot(6), vec![]));
        let (slot, skipped_slots) = find_boundary(LOSER, Slot(7)).unwrap();
        assert!((Slot(8)..Slot(16)).contains(&slot), "{slot}");
        assert_eq!(skipped_slots, Vec::from_iter((6..slot.0).map(Slot)));
    }

    #[test]
    fn plan_ends_if_no_later_state_or_no_block_can_be_converted() {
        for (builder, last_slot) in [(LOSER, Slot(u64::MAX)), (WINNER, Slot(1))] {
            let error = find_boundary(builder, last_slot).unwrap_err().to_string();
            assert!(error.starts_with("no segment can start at slot 6 or later: the value "), "{error}");
        }
    }
}
