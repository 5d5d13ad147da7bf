//! Measures the CPU time of the serial checker and the size of its reports: `merge_cost SCENARIO SLOTS [KEY=VALUE]...`.

use slotsim_allocator::SwitchableAllocator;
use slotsim_results::{Recorder, RunDirectory};
use slotsim_scenario::{Overrides, Scenario};
use slotsim_virtual::{ReadSchedule, RunOptions, calibrate_bids, generate_reports};
use std::ops::ControlFlow;

#[global_allocator]
static ALLOCATOR: SwitchableAllocator = SwitchableAllocator::new();

const REPORT_SLOT_COUNT: u64 = 128;
const REPETITION_COUNT: usize = 20;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    ALLOCATOR.enable_huge_pages();
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [name, slots, assignments @ ..] = &arguments[..] else {
        return Err("usage: merge_cost SCENARIO SLOTS [KEY=VALUE]...".into());
    };
    let slot_count = slots.parse::<u64>()?.next_multiple_of(REPORT_SLOT_COUNT);
    let overrides = Overrides { assignments: assignments.to_vec(), slots: Some(slot_count), seed: None };
    let scenario = Scenario::load(name, &overrides, &slotsim_core::voting::list_rule_names())?;
    let (mut reports, mut options) = (Vec::new(), None);
    let scenario = calibrate_bids(&scenario, &mut RunOptions::default())?;
    generate_reports(&scenario, REPORT_SLOT_COUNT, ReadSchedule::EachSlot, |recorder_options, report| {
        let is_last = report.slots.end.0 >= slot_count;
        options = Some(recorder_options.clone());
        reports.push(report);
        if is_last { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    })?;
    let options = options.ok_or("there is no report")?;
    let encoded_lengths = reports.iter().map(|report| borsh::object_length(&report.encode(&options.config)));
    let byte_count = encoded_lengths.sum::<Result<usize, _>>()? as u64;
    let mut times = Vec::new();
    for _ in 0..REPETITION_COUNT {
        let (parent, reports) = (tempfile::tempdir()?, reports.clone());
        let directory = RunDirectory::create(Some(parent.path()), "merge-cost", "virtual", "")?;
        let (mut recorder, start_time) = (Recorder::create(&directory, options.clone())?, cpu_time::ThreadTime::now());
        for report in reports {
            assert!(recorder.apply_report(report, None)?, "a report has a gap");
        }
        times.push(start_time.elapsed() / slot_count as u32);
    }
    times.sort();
    let [min, median, max] = [0, REPETITION_COUNT / 2, REPETITION_COUNT - 1].map(|index| times[index]);
    println!("CPU time a slot: {median:?} ({min:?} to {max:?}); {} report bytes a slot", byte_count / slot_count);
    Ok(())
}
