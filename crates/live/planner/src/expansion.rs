//! Turns a boundary into the real state from which a segment starts.

use crate::{
    boundary::Boundary,
    bulk::BulkEvaluator,
    chain_piece::{ChainPiece, load_pieces},
    cluster_state::ClusterState,
    error::{PlanError, Result},
    export::export_rewritten_cluster,
    field::visit_value,
    inputs::PlanInputs,
    program::{Compilation, Compiler},
    tables::Tables,
    values::Values,
};
use slotsim_regeneration::StateSource;
use slotsim_store::CommittedBlock;
use slotsim_types::{Block, ExecutionState};
use slotsim_virtual::{GuideState, planning::PlanningEngine};
use std::{any::Any, sync::Arc};

pub struct Expansion {
    pub state: ClusterState,
    /// The chain that the state's holdings refer to. It ends in the highest tip.
    pub chain: Vec<CommittedBlock>,
    pub guide: GuideState,
    /// The highest block that a node has committed durably, and its pre-state.
    pub audit_start: Option<(Arc<Block>, Arc<dyn ExecutionState>)>,
}

/// `pieces` are those of the boundary's plan from the first one on; it ignores those after the boundary. `states` returns the
/// [`crate::PlanStep::states`] of that plan.
pub fn expand(
    inputs: &PlanInputs,
    boundary: &Boundary,
    pieces: &[ChainPiece],
    states: StateSource,
) -> Result<Expansion> {
    let (engine, slot) = (PlanningEngine::new(inputs.scenario)?, boundary.get_slot());
    let (mut tables, mut values) = (Tables::new(&engine), Values::new(inputs, &engine));
    let planned_chain = load_pieces(pieces, slot, &mut tables, &mut values)?;
    let (cluster, definitions) = boundary.load_contents(planned_chain.modelled)?;
    tables.node_definitions = definitions;

    let mut compiler = Compiler::new(&tables);
    let tip = compiler.add_cluster(&engine, &cluster)?;
    let Compilation { mut program, failure, .. } = compiler.finish(|root| tables.stored_states.contains_key(root));
    if let Some(reason) = failure {
        return Err(PlanError::Unconvertible { slot, reason });
    }
    let evaluator = BulkEvaluator::new(inputs, rayon::current_num_threads())?;
    let load_state = |root: &_| evaluator.read_state(&states, tables.stored_states.get(root).copied());
    let results = evaluator.run_program(&mut program, load_state)?;
    values.run_program(&evaluator, &program, results);

    let rewriter = |value: &mut dyn Any| visit_value(value, &|field| values.convert_field(field));
    let (exported, guide) = rayon::join(
        || export_rewritten_cluster(&engine, (&cluster, &planned_chain.real), &rewriter),
        || engine.create_guide_state(&cluster),
    );
    let (state, chain) = exported?;
    let audit_start = tip.map(|tip| (values.convert_value(&tip), values.get_state(&tip.pre_state).clone()));
    Ok(Expansion { state, chain, guide, audit_start })
}
