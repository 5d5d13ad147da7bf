//! Events that a power loss has kept although it has erased the flush on which they depend.

use std::fs::{self, File};

use slotsim_journal::JournalContents;
use slotsim_node::{EventLogReader, EventLogWriter, LogEntry, LogItem};
use slotsim_results::PromiseStatus;
use slotsim_types::{Event, ProtocolTime};

use crate::cluster::{Workspace, get_process_state, get_text, wait_until};
use crate::hosts::kill_process;
use crate::store_damage::OPTIONS;

const BUILDER_INDEX: usize = 7;

/// The test writes the files that such a power loss leaves. A partition keeps the builder's store behind all others, and
/// its event log gets the next record at the journal's durable time.
#[test]
fn record_whose_flush_was_not_durable_is_no_rollback_although_other_stores_have_it() {
    let fault = r#"faults = [{ kind = "partition", groups = [{ builders = "0" }], slots = "5-5000" }]"#;
    let workspace = Workspace::new(5000, fault);
    let run = workspace.spawn(&format!("run small.toml --output out {OPTIONS}"));
    workspace.wait_for_saved_slot(0, 10);
    wait_until("the builder has a pid", || workspace.read_pid(BUILDER_INDEX).is_some());
    let pid = workspace.read_pid(BUILDER_INDEX).unwrap();
    kill_process(run);
    wait_until("the builder has ended", || get_process_state(pid).is_none_or(|state| state == 'Z'));

    let get_log_path = |name| workspace.get_path(&format!("out/nodes/{name}/events.log"));
    let list_records = |name| {
        let entries = EventLogReader::new(get_log_path(name)).read_entries(usize::MAX).unwrap();
        Vec::from_iter(entries.into_iter().filter(|entry| matches!(entry.item, LogItem::Event(Event::Saved(_)))))
    };
    let item = list_records("validator-0").swap_remove(list_records("builder-0").len()).item;
    let journal = File::open(workspace.get_path("out/hosts/0/journal")).unwrap();
    let time = ProtocolTime::from_nanos(JournalContents::read(journal).unwrap().unwrap().durable_time);
    let mut log = EventLogWriter::open(&get_log_path("builder-0")).unwrap();
    log.append_entry(&LogEntry { time, item });
    log.write_frames().unwrap();

    workspace.switch_to_other_build();
    fs::remove_file(workspace.get_path("out/endpoints.json")).unwrap();
    let run = workspace.spawn("resume out");
    let has_checked_restart = || workspace.open_run().read_rows().is_ok_and(|it| it.iter().any(|row| row.is_marked()));
    wait_until("the restart is checked", has_checked_restart);
    run.send_signal(nix::sys::signal::Signal::SIGINT);
    let text = get_text(&run.wait_for_output());
    let summary = workspace.open_run().read_summary().unwrap();
    assert!(summary.disturbed_from_slot.is_some(), "{text}");
    assert_ne!(summary.promises.order.status, PromiseStatus::Violated, "{text}");
}
