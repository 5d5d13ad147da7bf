//! The coordinator's part of each checkpoint: the state of the recorder, and on the hosts also its files.

use std::fs;
use std::io::ErrorKind;
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use slotsim_agent::checkpoint_failures::CheckpointFailures;
use slotsim_agent::part_transfer::{compute_identity, create_part_id, fetch_part, send_part};
use slotsim_channel::Client;
use slotsim_checkpoint::{
    CHECKPOINT_DIRECTORY, CheckpointReader, CheckpointWriter, FilePrefix, PartEncoder, PartStore,
};
use slotsim_control::bundle::ClusterSettings;
use slotsim_replication::SupervisorHandle;
use slotsim_results::{InputReader, Recorder, RecorderOptions, RunDirectory};
use slotsim_state::{Environment, SavedState, Saver, Section};
use slotsim_supervisor::{CheckpointId, CheckpointPlan, Input, Party, Replay};
use slotsim_types::Slot;

/// The subdirectory that holds a part while it is fetched from a host.
const FETCH_DIRECTORY: &str = "fetch.tmp";

/// The root of a saved state: the first unchecked slot, the prefix of each file, and the recorder.
type SavedRecorder = (Slot, Vec<FilePrefix>, Section);

struct WriteRequest {
    slot: Slot,
    state: SavedState,
    files: Vec<FilePrefix>,
    /// `None` for a checkpoint that only the run directory gets.
    part: Option<(CheckpointPlan, SupervisorHandle)>,
}

/// Saves the recorder when the supervisor asks for it, and writes and copies that in the background.
#[derive(Default)]
pub struct CheckpointKeeper {
    pending: Mutex<Option<(CheckpointPlan, SupervisorHandle)>>,
    writer: Mutex<Option<(mpsc::Sender<WriteRequest>, JoinHandle<()>)>>,
    /// The latest saved part, with the last slot whose payload it has audited.
    saved_part: Mutex<Option<(CheckpointId, Slot)>>,
    /// That slot of the latest complete part; `None` if no host keeps parts.
    copied_slot: Mutex<Option<Slot>>,
}

impl CheckpointKeeper {
    /// Starts the thread that writes the checkpoints of `recorder`.
    pub fn start_writer(
        &self,
        directory: &RunDirectory,
        recorder: &Recorder,
        cluster: Option<ClusterSettings>,
    ) -> Result<()> {
        let (pinned_directory, directory) = (Arc::new(directory.get_identity().pin_directory()?), directory.clone());
        let (root, identity) = (&pinned_directory.get_path(), compute_identity(&recorder.get_options().config)?);
        let mut writer = CheckpointWriter::new(root, identity, get_open_slot(recorder).0, 0);
        let (mut encoder, (sender, requests)) = (PartEncoder::new(root, identity), mpsc::channel());
        *self.copied_slot.lock() = cluster.is_some().then_some(Slot::GENESIS);
        let failures = Arc::<CheckpointFailures>::default();
        let thread = thread::Builder::new().name("checkpoints".into()).spawn(move || {
            for WriteRequest { slot, state, files, part } in requests {
                pinned_directory.reopen_working_directory();
                // The pinned directory may have been emptied for another run.
                let result = directory.verify_identity().map_err(std::io::Error::other);
                let result = result.and_then(|()| writer.write_checkpoint(slot.0, state.clone(), files.clone()));
                let Some((plan, supervisor)) = part else { continue };
                let id = create_part_id(plan.id, Party::Coordinator);
                let copied_files =
                    files.into_iter().filter(|_| cluster.is_some()).map(|file| (file.name, file.length)).collect();
                let (part, cluster) =
                    (result.and_then(|()| encoder.encode_part(id, state, copied_files)), cluster.clone());
                let (pinned_directory, failures) = (pinned_directory.clone(), failures.clone());
                // A host that does not answer must not delay the next checkpoint, or the end of the run.
                thread::spawn(move || {
                    // The part's files are read through it.
                    let _pinned_directory = pinned_directory;
                    let result = part.map_err(anyhow::Error::from).and_then(|part| {
                        let holders = &plan.holders[&Party::Coordinator];
                        let mut clients = cluster.iter().flat_map(|cluster| iter_clients(cluster, holders));
                        clients.try_for_each(|mut client| send_part(&mut client, &part)).map(|()| part.compute_digest())
                    });
                    failures.report_result("the coordinator", &result);
                    supervisor.send_input(match result {
                        Ok(digest) => Input::PartStored { checkpoint: plan.id, owner: Party::Coordinator, digest },
                        Err(_) => Input::AbandonCheckpoint(plan.id),
                    });
                });
            }
        })?;
        *self.writer.lock() = Some((sender, thread));
        Ok(())
    }

    pub fn request_checkpoint(&self, plan: CheckpointPlan, supervisor: SupervisorHandle) {
        *self.pending.lock() = Some((plan, supervisor));
    }

    pub fn record_completion(&self, checkpoint: CheckpointId) {
        if let Some((_, slot)) = self.saved_part.lock().filter(|&(id, _)| id == checkpoint) {
            self.copied_slot.lock().iter_mut().for_each(|copied_slot| *copied_slot = slot);
        }
    }

    /// A coordinator that continues from the hosts' copy audits the later payloads again, so their shards must remain.
    pub fn limit_released_slot(&self, audited_slot: Slot) -> Slot {
        self.copied_slot.lock().map_or(audited_slot, |slot| slot.min(audited_slot))
    }

    /// Saves `recorder` if it has passed the time of the requested checkpoint.
    pub fn save_due_checkpoint(&self, recorder: &mut Recorder) -> Result<()> {
        let Some(part) = self.pending.lock().take_if(|(plan, _)| plan.id.time <= recorder.get_watermark()) else {
            return Ok(());
        };
        *self.saved_part.lock() = Some((part.0.id, recorder.get_audited_slot()));
        self.save_recorder(recorder, Some(part))
    }

    /// Saves `recorder` at an interruption, for `resume` alone.
    pub fn save_local_checkpoint(&self, recorder: &mut Recorder) -> Result<()> {
        self.save_recorder(recorder, None)
    }

    /// Waits until the run directory has every saved checkpoint.
    pub fn stop_writer(&self) {
        if let Some((sender, thread)) = self.writer.lock().take() {
            drop(sender);
            thread.join().expect("the writer does not panic");
        }
    }

    fn save_recorder(&self, recorder: &mut Recorder, part: Option<(CheckpointPlan, SupervisorHandle)>) -> Result<()> {
        recorder.verify_due_files()?;
        let (slot, files, mut saver) = (get_open_slot(recorder), recorder.list_file_prefixes()?, Saver::default());
        // A resumed recorder has no files until it records an entry.
        if let Some((sender, _)) = self.writer.lock().as_ref().filter(|_| !files.is_empty()) {
            let root: SavedRecorder = (slot, files.clone(), recorder.save_state(&mut saver));
            saver.save_value(&root);
            _ = sender.send(WriteRequest { slot, state: saver.into(), files, part });
        }
        Ok(())
    }
}

fn get_open_slot(recorder: &Recorder) -> Slot {
    recorder.get_options().config.get_slot_at(recorder.get_watermark())
}

fn iter_clients<'a>(
    cluster: &ClusterSettings,
    parties: impl IntoIterator<Item = &'a Party>,
) -> impl Iterator<Item = Client> {
    parties.into_iter().filter_map(|party| match *party {
        Party::Host(index) => Some(cluster.create_client(index)),
        Party::Coordinator => None,
    })
}

/// Continues the recording of `directory`. Only what follows its latest intact checkpoint is checked again.
pub fn resume_recorder(directory: &RunDirectory, options: RecorderOptions) -> Result<Recorder> {
    resume_recorder_with_inputs(directory, options, &mut |_| None)
}

/// Like [`resume_recorder`], and takes the measurements that no file has from `read_inputs`.
pub fn resume_recorder_with_inputs(
    directory: &RunDirectory,
    options: RecorderOptions,
    read_inputs: InputReader,
) -> Result<Recorder> {
    let reader = CheckpointReader::new(directory.get_path(), compute_identity(&options.config)?);
    let Some(checkpoint) = reader.iter_checkpoints(u64::MAX).find(|checkpoint| reader.has_intact_files(checkpoint))
    else {
        return Ok(Recorder::resume_with_inputs(directory, options, read_inputs)?);
    };
    let (_, files, section): SavedRecorder = checkpoint.state.load_root(&Environment::default())?;
    Ok(Recorder::resume_from_state(directory, options, (&checkpoint.state, &section), &files, read_inputs)?)
}

/// Replaces the recording and the rows of `directory` with those of the checkpoint of `replay`. Returns false if no host has them.
pub fn fetch_checkpoint(
    directory: &RunDirectory,
    options: &RecorderOptions,
    cluster: &ClusterSettings,
    replay: &Replay,
) -> Result<bool> {
    let pinned_directory = directory.get_identity().pin_directory()?;
    let (root, identity) = (&pinned_directory.get_path(), compute_identity(&options.config)?);
    let (store, id) = (
        PartStore::new(&root.join(FETCH_DIRECTORY), identity),
        create_part_id(replay.checkpoint.id, Party::Coordinator),
    );
    let mut result = Ok(false);
    for mut client in iter_clients(cluster, replay.sources.get(&Party::Coordinator).into_iter().flatten()) {
        result = fetch_part(&mut client, id, &store).map(|()| true);
        directory.verify_identity()?;
        if result.is_ok() {
            let state = store.read_state(id)?;
            let (slot, files, _): SavedRecorder = state.load_root(&Environment::default())?;
            store.restore_files(id, root)?;
            CheckpointWriter::new(root, identity, 0, 0).write_checkpoint(slot.0, state, files)?;
            break;
        }
    }
    remove_directory(directory, FETCH_DIRECTORY)?;
    result.context("cannot fetch the run's results from any host")
}

/// Nothing reads the checkpoints of a complete live run.
pub fn remove_checkpoints(directory: &RunDirectory) -> Result<()> {
    remove_directory(directory, CHECKPOINT_DIRECTORY)
}

fn remove_directory(directory: &RunDirectory, name: &str) -> Result<()> {
    let (pinned_directory, path) = (directory.get_identity().pin_directory()?, directory.get_path().join(name));
    match fs::remove_dir_all(pinned_directory.get_path().join(name)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.with_context(|| format!("cannot remove {}", path.display())),
    }
}
