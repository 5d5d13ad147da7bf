//! Runs the stages of a plan, each on its own thread and at most a few steps ahead of the next.

use crate::{
    boundary::Boundary,
    bulk::{BulkEvaluator, BulkResults, State},
    chain_piece::{ChainPiece, load_pieces},
    definition::Definition,
    error::Result,
    inputs::PlanInputs,
    step_compiler::{CompiledStep, SkippedSlot, StepCompiler},
    tables::Tables,
    values::Values,
};
use crossbeam_channel::{Receiver, Sender, bounded};
use rustc_hash::FxHashMap;
use slotsim_regeneration::StateSource;
use slotsim_types::{Blob, Digest, Slot};
use slotsim_virtual::planning::{NextReport, PlanningEngine};
use std::{
    ops::ControlFlow,
    panic::resume_unwind,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread::{self, Scope, ScopedJoinHandle},
};

/// The steps that may wait between two stages.
const QUEUE_LENGTH: usize = 2;

pub struct PlanOptions<'a> {
    /// The threads of the virtual run. As many code the payloads, and use about a third of their time.
    pub thread_count: usize,
    /// Whether live nodes keep the same cores busy.
    pub is_machine_shared: bool,
    /// Once it is true, the plan ends within a slot.
    pub interrupt: &'a AtomicBool,
    /// `None` starts from genesis.
    pub start: Option<PlanStart<'a>>,
}

/// A boundary of an earlier plan with the same inputs. See [`crate::expand`].
pub struct PlanStart<'a> {
    pub boundary: &'a Boundary,
    pub pieces: &'a [ChainPiece],
    pub states: StateSource,
}

/// What a plan has gained since its previous step.
pub struct PlanStep {
    /// At the end of the slots of `chain`.
    pub boundary: Option<Boundary>,
    pub chain: ChainPiece,
    /// The results that a [`StateSource`] must return.
    pub states: Vec<(Slot, Blob)>,
    /// Set instead of a `boundary` that has moved to a later step.
    pub skipped: Option<SkippedSlot>,
}

/// Places a boundary at each of the increasing `desired_slots`, or else at the earliest possible slot after it. `desired_slots` is
/// read far ahead, and must not block.
///
/// It calls `on_step` at least once in 128 slots, also beyond the scenario's last one, until that breaks. While `on_step` blocks,
/// the plan pauses.
pub fn plan(
    inputs: &PlanInputs,
    PlanOptions { thread_count, is_machine_shared, interrupt, start }: PlanOptions,
    desired_slots: impl Iterator<Item = Slot> + Send,
    mut on_step: impl FnMut(PlanStep) -> ControlFlow<()>,
) -> Result<()> {
    let mut engine = PlanningEngine::new(inputs.scenario)?;
    engine.is_machine_shared = is_machine_shared;
    let (engine, evaluator) = (&engine, &BulkEvaluator::new(inputs, thread_count)?);
    let (mut tables, mut values) = (Tables::new(engine), Values::new(inputs, engine));
    let (mut cluster, mut state_source): (_, StateSource) = (None, Arc::new(|_| Ok(None)));
    if let Some(PlanStart { boundary, pieces, states }) = start {
        let chain = load_pieces(pieces, boundary.get_slot(), &mut tables, &mut values)?;
        let (start_cluster, definitions) = boundary.load_contents(chain.modelled)?;
        (cluster, tables.node_definitions, state_source) = (Some(start_cluster), definitions, states);
    }
    let initial_states = tables.stored_states.clone();
    let mut compiler = StepCompiler::new(engine, tables, cluster.as_ref(), inputs.scenario.get_final_slot());
    let is_stopped = &AtomicBool::new(false);
    thread::scope(|scope| {
        let ((compiled_sender, compiled_steps), (sender, steps)) = (bounded(QUEUE_LENGTH), bounded(QUEUE_LENGTH));
        let virtual_run = spawn_stage(scope, "plan-virtual", move || {
            let is_cancelled = || is_stopped.load(Ordering::Relaxed) || interrupt.load(Ordering::Relaxed);
            let mut result = Ok(());
            engine.run(cluster, (thread_count, &is_cancelled), desired_slots, |report| {
                let Ok(step) = compiler.compile_step(report).map_err(|error| result = Err(error)) else {
                    return NextReport::Never;
                };
                let next = if step.skipped.is_some() { NextReport::AtEarliestSlot } else { NextReport::AtDesiredSlot };
                compiled_sender.send(step).map_or(NextReport::Never, |()| next)
            })?;
            result
        });
        let state_chain = spawn_stage(scope, "plan-states", move || {
            run_state_chain(evaluator, (&initial_states, &state_source), compiled_steps, sender)
        });
        _ = steps
            .into_iter()
            .try_for_each(|(step, results)| on_step(finish_step(evaluator, &mut values, step, results)));
        is_stopped.store(true, Ordering::Relaxed);
        [state_chain, virtual_run].into_iter().try_for_each(|stage| stage.join().unwrap_or_else(|it| resume_unwind(it)))
    })
}

fn spawn_stage<'scope>(
    scope: &'scope Scope<'scope, '_>,
    name: &str,
    run: impl FnOnce() -> Result<()> + Send + 'scope,
) -> ScopedJoinHandle<'scope, Result<()>> {
    thread::Builder::new().name(name.into()).spawn_scoped(scope, run).expect("cannot start a thread of the planner")
}

/// Executes the payloads of each step, and starts their coding.
fn run_state_chain(
    evaluator: &BulkEvaluator,
    (initial_states, source): (&FxHashMap<Digest, Slot>, &StateSource),
    steps: Receiver<CompiledStep>,
    output: Sender<(CompiledStep, BulkResults)>,
) -> Result<()> {
    let mut tip: Option<(Digest, State)> = None;
    for mut step in steps {
        let results = evaluator.run_program(&mut step.program, |root| match &tip {
            Some((tip_root, state)) if tip_root == root => Ok(state.clone()),
            _ => evaluator.read_state(source, initial_states.get(root).copied()),
        })?;
        tip = Some((step.tip_root, results.states[&step.tip_root].clone()));
        if output.send((step, results)).is_err() {
            break;
        }
    }
    Ok(())
}

/// Computes the ids and signatures of `step`.
fn finish_step(evaluator: &BulkEvaluator, values: &mut Values, step: CompiledStep, results: BulkResults) -> PlanStep {
    let CompiledStep { slots, program, mut piece, value_keys, tip_root: _, boundary, skipped } = step;
    values.run_program(evaluator, &program, results);
    piece.real_entries = values.convert_value(&piece.modelled_entries);
    piece.values = value_keys.into_iter().map(|key| (key, values.scalars[&key].clone())).collect();
    for (key, definition) in program.inner_steps.iter().chain(&program.leaf_steps) {
        if let Definition::Signature(_) = definition {
            values.scalars.remove(key);
        }
    }
    let states =
        piece.stored_states.iter().map(|(root, slot)| (*slot, values.get_state(root).encode_snapshot())).collect();
    PlanStep { boundary, chain: ChainPiece::new(slots, &piece), states, skipped }
}
