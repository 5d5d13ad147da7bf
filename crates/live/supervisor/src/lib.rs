//! The supervisor of a live run: a state machine that reads no clock, socket, disk or global random source.
//!
//! The coordinator and each host drive one [`Supervisor`]. Together they keep a replicated log of the generations, the
//! bound and the inputs. Every change of the processes takes the same path, which `docs/internals/supervisor.md` explains.
//!
//! A driver passes each [`Input`] to [`Supervisor::handle_input`], and executes the [`Output`]s in order.

#![forbid(unsafe_code)]

mod attempt;
mod balancer;
mod cause;
mod checkpoint;
mod checkpointer;
mod consensus;
mod coordinator;
mod detector;
mod entry;
mod failure;
mod generation;
mod host;
mod input;
mod lineage;
mod links;
mod log;
mod message;
mod move_reversal;
mod output;
mod placement;
mod publication;
mod quorum;
mod replay_commit;
mod replica;
mod round_trip;
mod settings;
mod snapshot;
mod speed;
mod state;
mod store;
mod summary;
mod validation;
mod witness;

use slotsim_types::NodeId;

pub use crate::cause::{Cause, HostLosses};
pub use crate::checkpoint::{Checkpoint, CheckpointId, CheckpointPlan, PartDigest, PartHolders, Party};
use crate::coordinator::Coordinator;
pub use crate::detector::select_cut_hosts;
use crate::entry::Entry;
pub use crate::entry::{InputEntry, LossCause, NodeMove, PlacementRecord, Replay, RestartCause, Start, StartMode};
pub use crate::failure::Failure;
pub use crate::generation::{Address, Generation, GenerationId};
use crate::host::Host;
pub use crate::input::{Input, StoredState};
pub use crate::lineage::{BranchPoint, Lineage};
pub use crate::log::{InvalidWrite, Log, LogWrite};
use crate::message::Counter;
pub use crate::message::{HostLoad, Message, SnapshotMessage};
pub use crate::output::Output;
use crate::publication::Publication;
use crate::replica::Replica;
pub use crate::settings::{
    CheckpointSpacing, CoordinatorSettings, DEFAULT_CHECKPOINT_INTERVAL, HostIndex, JoinedHost, ProcessId,
    ReplaySettings, Settings, TICK_INTERVAL, WITNESS_TIMEOUT,
};
pub use crate::store::{Inventory, PreviousStore, ReplayCommit, StoreReport, StoreVersion, StoreVersions};

pub struct Supervisor {
    replica: Replica,
    role: Role,
    slot_publication: Publication,
    input_publication: Publication,
}

enum Role {
    Host(Box<Host>),
    Coordinator(Box<Coordinator>),
    /// After [`Output::Exit`] or [`Output::Stop`].
    Ended,
}

impl Supervisor {
    fn new(replica: Replica, role: Role) -> Supervisor {
        let [slot_publication, input_publication] = [Counter::SavedSlot, Counter::InputCount].map(Publication::new);
        Supervisor { replica, role, slot_publication, input_publication }
    }

    pub fn create_host(settings: Settings, host: HostIndex, process: ProcessId, stored: StoredState) -> Supervisor {
        let replica = Replica::new(settings, Address::Host(host), process, stored.log, stored.recorded_versions);
        Supervisor::new(replica, Role::Host(Box::default()))
    }

    pub fn create_coordinator(
        settings: Settings,
        coordinator_settings: CoordinatorSettings,
        process: ProcessId,
        stored: StoredState,
    ) -> Supervisor {
        let address = Address::Coordinator(process);
        let replica = Replica::new(settings, address, process, stored.log, stored.recorded_versions);
        let role = Role::Coordinator(Box::new(Coordinator::new(&replica, coordinator_settings)));
        Supervisor::new(replica, role)
    }

    /// Appends the effects of `input` to `outputs`. An input for the other role has none.
    pub fn handle_input(&mut self, input: Input, outputs: &mut Vec<Output>) {
        let replica = &mut self.replica;
        if matches!(self.role, Role::Ended) {
            return;
        }
        if matches!(input, Input::Tick) {
            replica.handle_tick();
            self.slot_publication.handle_tick(replica);
            self.input_publication.handle_tick(replica);
        } else if let Input::Message(message) = &input {
            self.slot_publication.handle_message(replica, message);
            self.input_publication.handle_message(replica, message);
        }
        match (input, &mut self.role) {
            (Input::SubmitInput { request_id, min_time: time, data, is_transient }, _) => {
                replica.add_proposal(Entry::Input(InputEntry {
                    process: replica.process,
                    request_id,
                    time,
                    data,
                    is_transient,
                }));
            }
            (Input::Join(host), _) => replica.request_join(host),
            (Input::RequestBound(time), _) => replica.add_superseding_proposal(Entry::Bound(time)),
            (Input::RequestConditionalBound { max_previous, time }, _) => {
                replica.add_superseding_proposal(Entry::ConditionalBound { max_previous, time })
            }
            (Input::ReportSavedSlot(slot), _) => {
                self.slot_publication.report_value(slot.0);
                if replica.is_started() {
                    replica.add_superseding_proposal(Entry::SavedSlot(slot));
                }
            }
            (Input::RequestRecovery, _) => replica.needs_recovery |= replica.is_started(),
            (Input::ReportFailure { generation, failure }, _) => replica.record_failure(generation, failure),
            (Input::PartStored { checkpoint, owner, digest }, _) => {
                replica.update_stored_parts(checkpoint, |parts| _ = parts.digests.insert(owner, digest));
            }
            (Input::AbandonCheckpoint(checkpoint), _) => {
                replica.update_stored_parts(checkpoint, |parts| parts.is_abandoned = true);
            }
            (input, Role::Host(host)) => host.handle_input(replica, input),
            (input, Role::Coordinator(coordinator)) => coordinator.handle_input(replica, input),
            (_, Role::Ended) => {}
        }
        if matches!(replica.outputs.last(), Some(Output::Exit | Output::Stop(_))) {
            self.role = Role::Ended;
        } else {
            replica.advance_session();
            if let Role::Host(host) = &mut self.role {
                host.release_replay(replica);
            }
            self.slot_publication.advance_publication(replica);
            self.input_publication.advance_publication(replica);
        }
        // Every other output may depend on the write.
        outputs.extend(replica.log.take_write().map(Output::WriteLog));
        outputs.append(&mut replica.outputs);
    }

    /// Sets the size from which a snapshot replaces the applied entries.
    pub fn set_compaction_threshold(&mut self, byte_count: usize) {
        self.replica.compaction_threshold = byte_count;
    }

    pub fn get_address(&self) -> Address {
        self.replica.address
    }

    /// Returns the latest generation for which this process has sealed its log. It may not have started yet.
    pub fn get_sealed_generation(&self) -> GenerationId {
        self.replica.generation
    }

    /// Returns the latest versions of stores that this process has learned. The driver saves them now and then.
    pub fn get_recorded_versions(&self) -> &StoreVersions {
        &self.replica.recorded_versions
    }

    /// Returns why a host must not start `node` from `store` in the running generation, if there is a cause.
    pub fn validate_store(&self, node: NodeId, store: Option<&StoreReport>) -> Option<LossCause> {
        validation::validate_store(&self.replica.state, &[&self.replica.recorded_versions], node, store)
    }
}
