//! Runs that start from a checkpoint of another run.

use crate::{
    RunOptions, checkpoint_files::open_checkpoints, create_setup, error::Result, node_states::StateHeader,
    read_scenario_with_inputs, run, simulation::simulate,
};
use slotsim_checkpoint::Checkpoint;
use slotsim_results::{Recorder, RunDirectory, Summary};
use slotsim_scenario::TraceFilter;
use slotsim_types::Slot;

/// A node reads the faults and the workload of at most this many slots after that of its clock, its skew included.
const LOOKAHEAD_SLOT_COUNT: u64 = 2;

/// Runs the scenario in `output`, which equals that of `source` before `slot`. It copies the results up to the latest usable
/// checkpoint of `source`, and computes the rest.
pub fn fork(source: &RunDirectory, slot: Slot, output: &RunDirectory, mut options: RunOptions) -> Result<Summary> {
    let (source_scenario, scenario) = (read_scenario_with_inputs(source)?, read_scenario_with_inputs(output)?);
    let filters = [source_scenario.get_trace_filter(), scenario.get_trace_filter()];
    let changed_filters = filters.into_iter().flatten().filter(|_| filters[0] != filters[1]);
    let changed_slot = changed_filters.map(get_first_slot).fold(slot, Slot::min);
    let setup = create_setup(&scenario, &mut options)?;
    let config = &setup.model.config;
    let is_unaffected = |header: StateHeader| {
        let time = header.busy_time.max(config.get_slot_start(header.next_slot));
        let clock_time = time.saturating_add(setup.faults.get_clock_offset_bound(header.next_slot));
        config.get_slot_at(clock_time) + LOOKAHEAD_SLOT_COUNT < changed_slot
    };
    let reader = open_checkpoints(source)?;
    let is_usable = |checkpoint: &Checkpoint| {
        StateHeader::read_from(&checkpoint.state).is_ok_and(is_unaffected) && reader.has_intact_files(checkpoint)
    };
    let Some(checkpoint) = reader.iter_checkpoints(changed_slot.0).find(is_usable) else {
        return run(&setup.scenario, output, options);
    };
    let recorder = Recorder::create_from_prefix(output, setup.create_recorder_options(), source, &checkpoint.files)?;
    Ok(simulate(&setup, recorder, Some(output), Some(checkpoint.state), options)?.summary)
}

/// Replays `source` into `output` with the trace `filter`, from the latest checkpoint before the traced slots. The files of
/// `output` lack whatever precedes that checkpoint.
pub fn replay_with_trace(
    source: &RunDirectory,
    filter: &TraceFilter,
    output: &RunDirectory,
    mut options: RunOptions,
) -> Result<()> {
    let setup = create_setup(&read_scenario_with_inputs(source)?.with_trace_filter(filter.clone()), &mut options)?;
    let (first_slot, reader) = (get_first_slot(filter), open_checkpoints(source)?);
    let is_early = |header: StateHeader| header.busy_time < setup.model.config.get_slot_start(first_slot);
    let mut states = reader.iter_checkpoints(first_slot.0).map(|checkpoint| checkpoint.state);
    let state = states.find(|state| StateHeader::read_from(state).is_ok_and(is_early));
    simulate(&setup, Recorder::create(output, setup.create_recorder_options())?, Some(output), state, options).map(drop)
}

fn get_first_slot(filter: &TraceFilter) -> Slot {
    Slot(filter.slots.get_first())
}
