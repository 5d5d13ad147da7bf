//! Scaled-down long runs: heap growth, long partitions, and sync of a long chain from an empty disk.

use crate::common::format_fault;
use slotsim_results::RunDirectory;
use slotsim_scenario::{Overrides, Scenario};
use slotsim_types::{Event, Nanos, NodeId, ProtocolTime, SECOND, Slot};
use slotsim_virtual::{ENGINE_NAME, RunOptions, RunProgress, run};
use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
};

const SLOT_DURATION: Nanos = 6 * SECOND / 5;

/// The heap that a slot may add: its block and certificates, which all disks share, and the checker's record.
const MAX_BYTES_PER_SLOT: isize = 2500;

thread_local! {
    /// The bytes that this thread has allocated and not freed. A run with an observer uses only the calling thread.
    static HEAP_BYTES: Cell<isize> = const { Cell::new(0) };
}

struct CountingAllocator;

// SAFETY: every call is forwarded to `System` unchanged, and the counter never allocates.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        HEAP_BYTES.set(HEAP_BYTES.get() + layout.size() as isize);
        // SAFETY: the caller meets the requirements of `GlobalAlloc::alloc`.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        HEAP_BYTES.set(HEAP_BYTES.get() - layout.size() as isize);
        // SAFETY: `pointer` came from `System.alloc` with `layout`.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

struct Timeline {
    /// The heap size and the highest saved slot at the end of each slot.
    samples: Vec<(isize, Slot)>,
    /// The true time at which validator 0 last reported each slot as saved.
    save_times: Vec<Nanos>,
}

impl Timeline {
    fn get_heap_growth_per_slot(&self, first_slot: usize, last_slot: usize) -> isize {
        (self.samples[last_slot].0 - self.samples[first_slot].0) / (last_slot - first_slot) as isize
    }
}

fn record_timeline(validator_count: u32, slot_count: usize, faults: &str) -> Timeline {
    let text = format!(
        "slots = {slot_count}\n[validators]\ncount = {validator_count}\n[builders]\ncount = 3\n\
         [payload]\nmax_size = \"100kB\"\n{faults}"
    );
    let voting_rules = slotsim_core::voting::list_rule_names();
    let scenario = Scenario::parse("test", &text, &Overrides::default(), &voting_rules).unwrap();
    let output_directory = tempfile::tempdir().unwrap();
    let directory = RunDirectory::create(Some(output_directory.path()), "test", ENGINE_NAME, &text).unwrap();
    let sample_count = scenario.get_final_slot().0 as usize + 1;
    let (mut samples, mut save_times) = (Vec::with_capacity(sample_count), vec![Nanos::MAX; sample_count]);
    let mut on_progress = |progress: RunProgress| samples.push((HEAP_BYTES.get(), progress.results.saved_slot));
    let mut observer = |node, time: ProtocolTime, event: &Event| {
        if let (NodeId(0), Event::Saved(record)) = (node, event) {
            save_times[record.slot.0 as usize] = time.as_nanos();
        }
    };
    let options =
        RunOptions { on_progress: Some(&mut on_progress), observer: Some(&mut observer), ..Default::default() };
    let summary = run(&scenario, &directory, options).unwrap();
    assert_eq!(summary.get_exit_status(), 0, "{summary}");
    Timeline { samples, save_times }
}

#[test]
fn heap_growth_per_slot_depends_on_neither_run_length_nor_node_count() {
    for validator_count in [10, 100] {
        let timeline = record_timeline(validator_count, 1000, "");
        for (first_slot, last_slot) in [(200, 600), (600, 1000)] {
            let growth = timeline.get_heap_growth_per_slot(first_slot, last_slot);
            assert!(growth <= MAX_BYTES_PER_SLOT, "{validator_count} validators, slot {last_slot}: {growth} bytes");
        }
    }
}

#[test]
fn long_partition_needs_bounded_memory_and_finality_resumes() {
    // Of 60 validators, 40 are a quorum and 39 are not.
    for (minority, has_quorum) in [("0-19", true), ("0-20", false)] {
        let groups = format!("groups = [{{ validators = \"{minority}\", builders = \"0\" }}]");
        let timeline = record_timeline(60, 640, &format_fault("partition", "11-610", &groups));
        let growth = timeline.get_heap_growth_per_slot(110, 610);
        assert!(growth <= MAX_BYTES_PER_SLOT, "minority {minority}: {growth} bytes a slot");
        assert_eq!(timeline.samples[610].1 > Slot(10), has_quorum, "minority {minority}");
        // Validator 0, of the minority, saves nothing new until the partition heals, and everything within 5 slots.
        for slot in [11, 611] {
            let save_slot = timeline.save_times[slot] / SLOT_DURATION;
            assert!((611..616).contains(&save_slot), "minority {minority}: slot {slot} saved in slot {save_slot}");
        }
    }
}

#[test]
fn empty_disk_syncs_at_the_rate_of_50_000_records_in_30_seconds() {
    let timeline = record_timeline(10, 5100, &format_fault("crash", "5001", "validators = \"0\"\ndisk = \"empty\""));
    let restart_time = 5002 * SLOT_DURATION;
    assert!(timeline.save_times[1] > restart_time);
    let duration = timeline.save_times[5000] - restart_time;
    assert!(duration <= 3 * SECOND, "5,000 records took {duration} ns");
}
