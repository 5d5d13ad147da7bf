//! Replacing the disks of a live cluster.

use nix::sys::signal::Signal;

use crate::cluster::{Workspace, assert_output, get_text, wait_until};

#[test]
fn erasing_each_disk_once_the_previous_validator_is_ready_loses_no_payload() {
    replace_disks(60);
}

#[test]
#[ignore = "takes two minutes"]
fn erasing_each_disk_after_1500_slots_loses_no_payload() {
    replace_disks(1500);
}

fn replace_disks(history_slot_count: u64) {
    let workspace = Workspace::new(5000, "");
    let run = workspace.spawn("run small.toml --output out --set timing.slot=100ms");
    (60..=history_slot_count).step_by(60).for_each(|slot| workspace.wait_for_saved_slot(0, slot));
    let get_status = |index| workspace.fetch_json(index, "/v1/status").unwrap_or_default();
    for index in 0..7 {
        assert_output(&workspace.execute(&format!("fault out crash --validators {index} --disk empty")), 0, "accepted");
        wait_until(&format!("validator {index} is down"), || workspace.read_pid(index).is_none());
        assert_output(&workspace.execute("fault out crash --end"), 0, "accepted");
        wait_until(&format!("validator {index} is ready"), || {
            let status = get_status(index);
            assert!(status["ready"] != true || status["missing_shard_count"] == 0, "{status}");
            status["ready"] == true
        });
    }
    let is_proven = |slot: &u64| workspace.fetch_json(6, &format!("/v1/slots/{slot}")).unwrap()["outcome"] == "proven";
    let proven_slots: Vec<_> = (1..=history_slot_count).filter(is_proven).collect();
    assert!(!proven_slots.is_empty());
    for slot in proven_slots {
        wait_until(&format!("the payload of slot {slot} is retrieved"), || {
            workspace.fetch_bytes(6, &format!("/v1/slots/{slot}/payload")).is_some()
        });
    }
    run.send_signal(Signal::SIGINT);
    let output = run.wait_for_output();
    assert_eq!(workspace.open_run().read_summary().unwrap().lost_payload_count, 0, "{}", get_text(&output));
}
