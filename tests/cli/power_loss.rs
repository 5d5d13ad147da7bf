//! Runs on an ext4 file system of their own, which loses power.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::process::Command;

use nix::libc;
use nix::sys::signal::Signal;
use slotsim_results::RunDirectory;

use crate::cluster::{Process, Workspace, assert_output, get_parent_pid, get_text, reserve_cores, wait_until};
use crate::engine_agreement::NODE_FAULTS;
use crate::hosts::{FREQUENT_CHECKPOINTS, create_host_options, kill_process, spawn_host};
use crate::segments;
use crate::store_damage::{OPTIONS, interrupt_run, read_disk_loss_counts};

/// A file system at `disk`. `out` is a link to a directory on it.
struct Disk<'workspace>(&'workspace Workspace);

impl Disk<'_> {
    fn create(workspace: &Workspace) -> Disk<'_> {
        // The mounts are private to this thread and its children, so they end with the test and nothing else holds them.
        // SAFETY: the call takes no pointer.
        assert_eq!(unsafe { libc::unshare(libc::CLONE_NEWNS) }, 0);
        let disk = Disk(workspace);
        disk.execute_script(
            "mount --make-rprivate /; mkdir disk; truncate -s 256m image; mkfs.ext4 -q -b 4096 image
             mount -o loop image disk; ln -s disk/out out",
        );
        disk
    }

    fn try_script(&self, script: &str) -> std::process::Output {
        Command::new("sh").args(["-ec", script]).current_dir(self.0.get_path("")).output().unwrap()
    }

    fn execute_script(&self, script: &str) {
        assert_output(&self.try_script(script), 0, "");
    }

    /// Erases the last full and unique page of a synced file from the device but not from the page cache, as a failed
    /// writeback does.
    fn erase_written_page(&self, path: &Path) {
        let (image_path, contents) = (self.0.get_path("image"), fs::read(path).unwrap());
        let image = fs::read(&image_path).unwrap();
        let find_block = |page: &[u8; 4096]| {
            let mut blocks = (0..).zip(image.chunks(4096)).filter(|(_, block)| block == page);
            blocks.next().filter(|_| blocks.next().is_none()).map(|(index, _)| index)
        };
        let block_index: u64 = contents.as_chunks().0.iter().rev().find_map(find_block).unwrap();
        File::options().write(true).open(image_path).unwrap().write_all_at(&[0; 4096], block_index * 4096).unwrap();
    }

    /// Discards every write that has not reached the device, kills `run`, and mounts the file system again.
    fn inject_power_loss(&self, run: Option<Process>) {
        const EXT4_IOC_SHUTDOWN: u32 = 0x8004_587d;
        const EXT4_GOING_FLAGS_NOLOGFLUSH: u32 = 2;
        let mount_point = File::open(self.0.get_path("disk")).unwrap();
        assert_ne!(mount_point.metadata().unwrap().dev(), self.0.get_path("").metadata().unwrap().dev());
        // SAFETY: the request reads one `u32` from its argument.
        let result =
            unsafe { libc::ioctl(mount_point.as_raw_fd(), EXT4_IOC_SHUTDOWN as _, &EXT4_GOING_FLAGS_NOLOGFLUSH) };
        assert_eq!(result, 0);
        drop((mount_point, run));
        wait_until("the file system is unmounted", || self.try_script("umount disk").status.success());
        // A new image gets a new loop device, although a child of another test may have inherited a descriptor of the old one.
        self.execute_script("cp image copy; mv copy image; mount -o loop image disk");
        // It is not synced, so it may be empty.
        self.execute_script("rm -f out/endpoints.json");
    }
}

impl Drop for Disk<'_> {
    fn drop(&mut self) {
        self.try_script("umount --lazy disk");
    }
}

#[test]
#[ignore = "needs root"]
fn coordinator_refuses_a_trace_that_exceeds_its_disk() {
    let workspace = Workspace::new(5000, "[trace]");
    let _disk = Disk::create(&workspace);
    let output = workspace.execute("run small.toml --output disk/out --hosts 127.0.0.2,127.0.0.3 --launcher false");
    assert_output(&output, 2, "the results do not fit");
    assert!(!workspace.get_path("disk/out").exists());
}

#[test]
#[ignore = "needs root"]
fn frozen_views_survive_a_power_loss_on_the_wall_clock() {
    let (_lock, workspace) = (reserve_cores(), Workspace::new(1000, ""));
    let disk = Disk::create(&workspace);
    let run = workspace.spawn("run small.toml --output disk/out --clock wall --allow-overload");
    workspace.wait_for_saved_slot(0, 1);
    disk.execute_script("sync -f disk");
    let synced_slot = workspace.fetch_json(0, "/v1/status").unwrap()["slot"].as_u64().unwrap();
    workspace.wait_for_saved_slot(0, synced_slot + 15);
    disk.inject_power_loss(Some(run));

    let mut log = slotsim_node::EventLogReader::new(workspace.get_path("out/nodes/validator-0/events.log"));
    assert!(log.read_entries(usize::MAX).unwrap().iter().any(|entry| matches!(
        &entry.item,
        slotsim_node::LogItem::Event(slotsim_types::Event::ViewFrozen(view)) if view.block.slot.0 > synced_slot + 1
    )));
}

#[test]
#[ignore = "needs root"]
fn complete_run_passes_check_after_a_power_loss() {
    for options in ["--engine virtual", OPTIONS] {
        let workspace = Workspace::new(40, "protocol.custody_retention_slots = 8\n[trace]");
        let disk = Disk::create(&workspace);
        assert_output(&workspace.execute(&format!("run small.toml --output disk/out {options}")), 0, "");
        disk.inject_power_loss(None);
        assert_output(&workspace.execute("check disk/out"), 0, "");
    }
}

#[test]
#[ignore = "needs root"]
fn power_loss_erases_no_checked_slot_from_the_recording_and_no_record_of_a_disk_fault() {
    // Of 10 validators, those with an odd index do not sync their event logs with their views.
    let fault = r#"faults = [{ kind = "crash", validators = "1", slots = "25-27", disk = "stale" }]"#;
    let workspace = Workspace::new(1000, fault);
    let disk = Disk::create(&workspace);
    let run = workspace.spawn(&format!("run small.toml --output disk/out {OPTIONS} --set validators.count=10"));
    workspace.wait_for_saved_slot(0, 1);
    // Until its first writeback, ext4 writes a file that was truncated to 0 bytes whenever a process closes it.
    disk.execute_script("sync -f disk");
    workspace.wait_for_saved_slot(0, 30);
    let row_count = workspace.open_run().read_rows().unwrap().len();
    workspace.wait_for_saved_slot(0, row_count as u64 + 10);
    disk.inject_power_loss(Some(run));

    let mut log = slotsim_node::EventLogReader::new(workspace.get_path("out/nodes/validator-1/events.log"));
    let loss = slotsim_node::LogItem::Measurement(slotsim_results::Measurement::DiskLost(slotsim_types::NodeId(1)));
    assert!(log.read_entries(usize::MAX).unwrap().iter().any(|entry| entry.item == loss));

    let run = workspace.spawn("resume disk/out");
    workspace.wait_for_saved_slot(0, 1);
    let status = workspace.fetch_json(0, "/v1/status").unwrap();
    workspace.wait_for_saved_slot(0, status["slot"].as_u64().unwrap() + 20);
    run.send_signal(Signal::SIGINT);
    let text = get_text(&run.wait_for_output());
    let directory = RunDirectory::open(&workspace.get_path("out")).unwrap();
    assert!(directory.read_rows().unwrap().iter().all(|row| !row.is_marked()), "{text}");
    assert!(
        directory.read_summary().unwrap().promises.iter().all(|(_, promise)| promise.violation_count == 0),
        "{text}"
    );
    assert!(!text.contains("a timely view of the proof were lost"), "{text}");
}

#[test]
#[ignore = "needs root"]
fn served_records_survive_a_power_loss_without_a_replay() {
    let workspace = Workspace::new(5000, "protocol.custody_retention_slots = 8");
    let disk = Disk::create(&workspace);
    let options = format!("{OPTIONS} --checkpoint-interval 100ms");
    let (mut run, mut slot) = (workspace.spawn(&format!("run small.toml --output disk/out {options}")), 0);
    // The ring is trimmed about every 25 slots.
    for slot_count in [70, 20, 33] {
        workspace.wait_for_saved_slot(0, slot + slot_count);
        slot = workspace.fetch_json(0, "/v1/status").unwrap()["saved_slot"].as_u64().unwrap();
        let path = format!("/v1/slots/{slot}");
        let expected = workspace.fetch_json(0, &path).unwrap();
        disk.inject_power_loss(Some(run));
        disk.execute_script("rm -r out/hosts/0/checkpoints");
        run = workspace.spawn("resume disk/out");
        workspace.wait_for_saved_slot(1, slot + 1);
        let record = workspace.fetch_json(1, &path).unwrap();
        assert!(
            ["block_id", "outcome", "post_state"].iter().all(|key| record[key] == expected[key]),
            "{record}, {expected}"
        );
        slot = workspace.fetch_json(1, "/v1/status").unwrap()["slot"].as_u64().unwrap();
    }
    interrupt_run(&workspace, run);
    assert!(workspace.open_run().read_summary().unwrap().disturbed_from_slot.is_some());
    assert_eq!(read_disk_loss_counts(&workspace), [0; 9]);
    assert!(!workspace.get_path("out/hosts/0/journal").exists());
}

#[test]
#[ignore = "needs root"]
fn failed_writeback_of_every_archive_loses_nothing_at_a_later_reboot() {
    let workspace = Workspace::new(1000, "");
    let disk = Disk::create(&workspace);
    let run = workspace.spawn(&format!("run small.toml --output disk/out {OPTIONS} --set validators.count=4"));
    workspace.wait_for_saved_slot(1, 15);
    interrupt_run(&workspace, run);
    disk.execute_script("sync -f disk");
    for validator in 0..4 {
        for name in ["chain-0000000000", "shards-0000000000"] {
            disk.erase_written_page(&workspace.get_path(&format!("out/nodes/validator-{validator}/data/{name}")));
        }
    }
    disk.erase_written_page(&workspace.get_path("out/evidence.bin"));
    // Each start overwrites one of the two log files.
    interrupt_run(&workspace, workspace.spawn("resume disk/out"));
    let run = workspace.spawn("resume disk/out");
    workspace.wait_for_saved_slot(1, 20);
    let records = workspace.fetch_json(1, "/v1/slots?limit=20").unwrap();
    interrupt_run(&workspace, run);
    let recording = fs::read(workspace.get_path("out/evidence.bin")).unwrap();
    disk.inject_power_loss(None);
    assert!(fs::read(workspace.get_path("out/evidence.bin")).unwrap() == recording);
    let run = workspace.spawn("resume disk/out");
    workspace.wait_for_saved_slot(1, 1);
    assert_eq!(workspace.fetch_json(1, "/v1/slots?limit=20"), Some(records));
    interrupt_run(&workspace, run);
    assert_eq!(read_disk_loss_counts(&workspace), [0; 6]);
    assert_output(&workspace.execute("check disk/out"), 3, "");
}

#[test]
#[ignore = "needs root"]
fn scrub_evicts_a_shard_that_is_intact_only_in_the_page_cache() {
    let workspace = Workspace::new(1000, "");
    let disk = Disk::create(&workspace);
    let options = format!("{OPTIONS} --set validators.count=4").replace("fast", "paced");
    let run = workspace.spawn(&format!("run small.toml --output disk/out {options}"));
    workspace.wait_for_saved_slot(3, 10);
    // This copy selects a page that the validator does not write again.
    let path = workspace.get_path("out/nodes/validator-3/data/shards-0000000000");
    let length = fs::copy(&path, workspace.get_path("shards")).unwrap() as usize;
    workspace.wait_for_saved_slot(3, 30);
    disk.execute_script("sync -f disk");
    // The index ends within 13 pages.
    let has_zero_value_page =
        || fs::read(&path).unwrap()[13 * 4096..length].chunks(4096).any(|page| *page == [0; 4096]);
    assert!(!has_zero_value_page());
    disk.erase_written_page(&workspace.get_path("shards"));
    wait_until("the scrub reads the device", has_zero_value_page);
    interrupt_run(&workspace, run);
}

#[test]
#[ignore = "needs root"]
fn one_resume_continues_after_a_past_writeback_error_of_every_file() {
    let workspace = Workspace::new(1000, "");
    let disk = Disk::create(&workspace);
    // Without a journal, the failed writes cannot make the file system read-only.
    disk.execute_script(
        "umount --lazy disk; rm image; truncate -s 256m image; mkfs.ext4 -q -b 4096 -O ^has_journal -E lazy_itable_init=0 image
         mount -o loop,errors=continue,dioread_lock image disk",
    );
    let run = workspace.spawn(&format!("run small.toml --output disk/out {OPTIONS} --set validators.count=4"));
    workspace.wait_for_saved_slot(1, 5);
    interrupt_run(&workspace, run);
    disk.execute_script("sync -f disk");
    let files = crate::resume::read_files(&workspace.get_path("out/nodes"));
    // The device refuses every write while it has one page. A limit of 0 restores its size.
    let resize_device = |bytes: u64| {
        const LOOP_SET_STATUS64: u32 = 0x4c04;
        const LOOP_GET_STATUS64: u32 = 0x4c05;
        const SIZE_LIMIT_INDEX: usize = 4;
        let name = String::from_utf8(disk.try_script("findmnt -no SOURCE disk").stdout).unwrap();
        let (device, mut status) = (File::open(name.trim()).unwrap(), [0u64; 29]);
        // SAFETY: both requests access one `loop_info64`, which has the size and the alignment of `status`.
        unsafe {
            assert_eq!(libc::ioctl(device.as_raw_fd(), LOOP_GET_STATUS64 as _, status.as_mut_ptr()), 0);
            status[SIZE_LIMIT_INDEX] = bytes;
            assert_eq!(libc::ioctl(device.as_raw_fd(), LOOP_SET_STATUS64 as _, status.as_ptr()), 0);
        }
    };
    resize_device(4096);
    for path in files.keys() {
        slotsim_files::rewrite_pages(path, 0..1).unwrap();
        // SAFETY: the call takes no pointer. It starts the writeback and takes no error.
        unsafe { libc::sync_file_range(File::open(path).unwrap().as_raw_fd(), 0, 0, libc::SYNC_FILE_RANGE_WRITE) };
    }
    resize_device(0);
    slotsim_files::sync_path(&workspace.get_path("out/nodes/validator-0/secrets.json")).unwrap_err();
    interrupt_run(&workspace, workspace.spawn("resume disk/out"));
    assert_eq!(read_disk_loss_counts(&workspace), [0; 6]);
}

#[test]
#[ignore = "needs root"]
fn power_losses_during_node_faults_change_no_row() {
    let workspace = Workspace::new(40, NODE_FAULTS);
    let disk = Disk::create(&workspace);
    let (mut run, mut records) =
        (workspace.spawn("run small.toml --output disk/out --checkpoint-interval 2s"), Vec::new());
    for slot in [7, 13, 19, 25, 31] {
        workspace.wait_for_saved_slot(0, slot);
        records.extend(workspace.fetch_json(0, "/v1/slots").unwrap().as_array().unwrap().iter().cloned().enumerate());
        disk.inject_power_loss(Some(run));
        run = workspace.spawn("resume disk/out");
    }
    let rows = workspace.assert_run_is_undisturbed(&run.wait_for_output());
    for (index, record) in records {
        assert_eq!(record["block_id"], serde_json::to_value(rows[index].block_id).unwrap());
        assert_eq!(record["post_state"], serde_json::to_value(rows[index].post_state).unwrap());
    }
}

#[test]
#[ignore = "needs root"]
fn power_losses_that_damage_or_erase_the_host_journal_change_no_row() {
    let workspace = Workspace::new(30, "");
    let disk = Disk::create(&workspace);
    let options = "--set timing.slot=200ms --checkpoint-interval 1s";
    let mut run = workspace.spawn(&format!("run small.toml --output disk/out {options}"));
    for (slot, is_erased) in [(8, false), (18, true)] {
        workspace.wait_for_saved_slot(0, slot);
        disk.inject_power_loss(Some(run));
        let path = workspace.get_path("out/hosts/0/journal");
        let mut bytes = fs::read(&path).unwrap();
        bytes.iter_mut().step_by(4096).skip(2).for_each(|byte| *byte ^= 16);
        fs::write(path, if is_erased { &[][..] } else { &bytes }).unwrap();
        run = workspace.spawn("resume disk/out");
    }
    workspace.assert_run_is_undisturbed(&run.wait_for_output());
}

#[test]
#[ignore = "needs root"]
fn disk_that_is_full_for_a_moment_changes_no_row_also_during_a_recovery() {
    let workspace = Workspace::new(40, NODE_FAULTS);
    let disk = Disk::create(&workspace);
    let run = workspace.spawn(&format!("run small.toml --output disk/out {FREQUENT_CHECKPOINTS}"));
    for (slot, victim) in [(1, ""), (7, "node"), (17, ""), (22, "agent"), (28, "")] {
        workspace.wait_for_saved_slot(0, slot);
        wait_until("validator 0 has a pid", || workspace.read_pid(0).is_some());
        let pid = workspace.read_pid(0).unwrap();
        let kill_command = match victim {
            "node" => format!("kill -9 {pid}"),
            "agent" => format!("kill -9 {}", get_parent_pid(pid)),
            _ => ":".into(),
        };
        // The loop also takes the blocks that the run frees.
        disk.execute_script(&format!(
            "fill() {{ cat /dev/zero >>disk/filler || :; }}; fill; {kill_command}
             for i in $(seq 30); do fill; sleep 0.1; done; rm disk/filler"
        ));
    }
    workspace.assert_run_is_undisturbed(&run.wait_for_output());
}

#[test]
#[ignore = "needs root"]
fn host_that_restarts_on_a_full_disk_waits_for_space() {
    let (workspace, (options, _ports)) = (Workspace::new(10, ""), create_host_options());
    let disk = Disk::create(&workspace);
    disk.execute_script("rm out");
    let run = workspace.spawn(&format!("run small.toml --output out {options} {FREQUENT_CHECKPOINTS}"));
    wait_until("the plan exists", || workspace.get_path("out/plan.json").exists());
    let spawn_last_host = || workspace.spawn("host out/bundle.json --index 4 --directory disk");
    let (_hosts, last_host) = ([0, 1, 2, 3].map(|index| spawn_host(&workspace, index)), spawn_last_host());
    workspace.wait_for_saved_slot(0, 4);
    kill_process(last_host);
    disk.execute_script("cat /dev/zero >disk/filler || :");
    let last_host = spawn_last_host();
    disk.execute_script("sleep 4; rm disk/filler");
    run.release_clock();
    assert_output(&last_host.wait_for_output(), 0, "");
    workspace.assert_run_is_undisturbed(&run.wait_for_output());
}

#[test]
#[ignore = "needs root"]
fn run_in_segments_keeps_its_results_after_a_power_loss() {
    let workspace = Workspace::new(28, "");
    let disk = Disk::create(&workspace);
    let run = workspace.spawn("run small.toml --output disk/out --segments --segment-slots 8");
    workspace.wait_for_saved_slot(0, 20);
    disk.inject_power_loss(Some(run));
    segments::assert_equals_virtual_run(&workspace, &workspace.execute("resume out"));
    assert_eq!(segments::list_first_slots(&workspace, "accepted"), [0, 8, 16, 24]);
}
