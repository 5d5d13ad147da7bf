//! A host's side of a recovery. It only answers the coordinator, and decides nothing.

use std::collections::BTreeSet;
use std::sync::Arc;

use slotsim_types::NodeId;

use crate::checkpoint::Verification;
use crate::generation::{Address, GenerationId};
use crate::input::Input;
use crate::links::Links;
use crate::log::Span;
use crate::message::{Body, HostLoad, HostStatus, Message, SealedHost};
use crate::output::Output;
use crate::replica::{RETRY_TICKS, Replica};
use crate::settings::HostIndex;
use crate::store::StoreVersions;
use crate::summary::LogSummary;
use crate::witness::{CommitPosition, Witnesses};

/// A leaving host waits this long for a silent coordinator.
const HANDOVER_SILENCE_TICKS: u64 = 50;

#[derive(Default)]
pub(crate) struct Host {
    /// The sender of the latest seal.
    coordinator: Option<Address>,
    /// A running node may flush again after the inventory, so later records would make its store look old.
    versions_at_seal: StoreVersions,
    /// The answer to that seal, once the driver has fenced the nodes.
    sealed: Option<Arc<SealedHost>>,
    /// The end of the coordinator's log, while the entries before it are fetched.
    pending_suffix: Option<Span>,
    is_running: bool,
    /// Whether the driver was asked to verify a checkpoint since that seal, and its answer.
    is_verifying: bool,
    verification: Option<Verification>,
    /// The same for a rebuild.
    is_rebuild_requested: bool,
    rebuilt_nodes: Option<BTreeSet<NodeId>>,
    /// The generation whose replay the driver has finished, until [`Output::EndReplay`].
    finished_replay: Option<GenerationId>,
    /// The tick of the latest seal, or poll of a coordinator that is no standby.
    coordinator_heard_at: u64,
    /// The tick of the latest poll by the coordinator of the last generation that has started here.
    own_coordinator_heard_at: u64,
    links: Links,
    witnesses: Witnesses,
    load: Option<HostLoad>,
    is_leaving: bool,
}

impl Host {
    pub fn handle_input(&mut self, replica: &mut Replica, input: Input) {
        match input {
            Input::Message(message) => self.handle_message(replica, message),
            Input::Fenced { generation, inventory } if generation == replica.generation && self.sealed.is_none() => {
                self.sealed = Some(Arc::new(SealedHost {
                    log: replica.log.create_summary(),
                    has_started: replica.has_had_generation(),
                    suffix: replica.log.copy_suffix(),
                    is_running: self.is_running,
                    inventory,
                    failures: replica.failure_record.failures.clone(),
                    recorded_versions: std::mem::take(&mut self.versions_at_seal),
                    seen_positions: self.witnesses.list_positions(),
                }));
                self.answer_seal(replica);
            }
            Input::CheckpointVerified { generation, intact_parts, mismatched_nodes }
                if generation == replica.generation =>
            {
                self.verification = Some(Verification { intact_parts, mismatched_nodes });
                self.answer_verification(replica);
            }
            Input::RebuildFinished { generation, nodes } if generation == replica.generation => {
                self.rebuilt_nodes = Some(nodes);
                self.answer_rebuild(replica);
            }
            Input::ReplayFinished(generation) if generation == replica.generation => {
                self.finished_replay = Some(generation)
            }
            Input::Load(load) => self.load = Some(load),
            Input::Leave => self.is_leaving = true,
            Input::Tick => {
                self.links.send_probes(replica);
                let silence_ticks = replica.tick - self.coordinator_heard_at;
                if silence_ticks >= RETRY_TICKS {
                    report_position(replica);
                }
                if silence_ticks >= HANDOVER_SILENCE_TICKS {
                    self.refuse_handover(replica);
                }
            }
            Input::StoreVersions(versions) => publish_versions(replica, versions),
            // A wall clock does not wait for a link.
            Input::SilentPeers(peers) if !replica.settings.is_wall_clock => self.links.silent_peers = peers,
            Input::DirectoryChanged(stored) => {
                (replica.log, replica.recorded_versions) = (stored.log, stored.recorded_versions);
                (replica.needs_recovery, self.pending_suffix) = (true, None);
            }
            _ => {}
        }
    }

    /// Lets the driver leave a finished replay once no move can be reversed. Call it after the committed entries are applied.
    pub fn release_replay(&mut self, replica: &mut Replica) {
        let Replica { generation, state, .. } = &*replica;
        let may_end =
            |it: &mut _| *it == *generation && !state.has_reversible_moves() && !state.lineage.is_admission_only();
        let generation = self.finished_replay.take_if(may_end);
        replica.outputs.extend(generation.map(Output::EndReplay));
    }

    fn handle_message(&mut self, replica: &mut Replica, message: Message) {
        let (from, generation) = (message.from, message.generation);
        let is_current = generation == replica.generation;
        match message.body {
            Body::Poll { tick, is_standby, seen_position } => {
                self.witnesses.record_poll(from, seen_position, replica.tick);
                if !is_standby {
                    self.coordinator_heard_at = replica.tick;
                }
                let own_coordinator = replica.state.get_generation().map(|it| Address::Coordinator(it.coordinator));
                if own_coordinator == Some(from) {
                    self.own_coordinator_heard_at = replica.tick;
                }
                let status = HostStatus {
                    other_coordinator_silence_ticks: own_coordinator
                        .filter(|&coordinator| coordinator != from)
                        .map(|_| replica.tick - self.own_coordinator_heard_at),
                    tick,
                    process: replica.process,
                    uptime_ticks: replica.tick,
                    generation: replica.generation,
                    log: replica.log.create_summary(),
                    has_started: replica.has_had_generation(),
                    silent_peers: self.links.silent_peers.clone(),
                    refusing_peers: self.links.list_refusing_peers(replica.tick),
                    needs_recovery: replica.needs_recovery,
                    stored_parts: replica.stored_parts.clone(),
                    load: self.load,
                    is_leaving: self.is_leaving,
                    finished_replay: self.finished_replay,
                    coordinator_silence_ticks: replica.tick - self.coordinator_heard_at,
                };
                replica.send_message(from, Body::Status(Box::new(status)));
            }
            Body::ReportPosition(position) => self.witnesses.record_poll(from, Some(position), replica.tick),
            Body::Seal { .. } if is_current => self.answer_seal(replica),
            Body::Seal { members, joined_hosts, must_stop_nodes }
                if generation > replica.generation && members.values().any(|&process| process == replica.process) =>
            {
                self.is_running = (self.is_running || replica.is_started()) && !must_stop_nodes;
                (self.coordinator, self.sealed, self.pending_suffix) = (Some(from), None, None);
                (self.is_verifying, self.verification, self.coordinator_heard_at) = (false, None, replica.tick);
                (self.is_rebuild_requested, self.rebuilt_nodes, self.finished_replay) = (false, None, None);
                self.versions_at_seal.clone_from(&replica.recorded_versions);
                replica.seal_log(generation);
                replica.learn_hosts(&joined_hosts);
                self.links.set_members(members.clone());
                let members = Arc::unwrap_or_clone(members);
                replica.outputs.push(Output::Fence { generation, members, must_stop_nodes });
            }
            Body::FetchSealed(position) if is_current && !replica.needs_recovery => {
                replica.send_committed_batch(from, position)
            }
            Body::Verify { .. } if is_current && self.is_verifying => self.answer_verification(replica),
            Body::Verify { checkpoint, nodes } if is_current => {
                self.is_verifying = true;
                replica.outputs.push(Output::VerifyCheckpoint { generation, checkpoint: *checkpoint, nodes });
            }
            Body::FinishRebuild(_) if is_current && self.is_rebuild_requested => self.answer_rebuild(replica),
            Body::FinishRebuild(nodes) if is_current => {
                self.is_rebuild_requested = true;
                replica.outputs.push(Output::FinishRebuild { generation, nodes });
            }
            Body::Install { .. } if is_current && replica.has_session() => replica.send_message(from, Body::Installed),
            Body::Install { log, suffix } if is_current && !replica.needs_recovery => {
                self.begin_installation(replica, from, &log, suffix)
            }
            Body::Committed(batch) if is_current && self.pending_suffix.is_some() => {
                if replica.log.extend_committed(&batch) {
                    self.continue_installation(replica, from);
                }
            }
            Body::Exclude(host) if generation >= replica.generation && replica.address == Address::Host(host) => {
                replica.outputs.push(Output::Exit)
            }
            Body::ProbeLink { sender, recipient } => self.links.answer_probe(replica, from, sender, recipient),
            Body::RefuseLink => self.links.record_refusal(from, replica.tick),
            Body::RefuseHandover => self.refuse_handover(replica),
            _ => replica.handle_message(message),
        }
    }

    fn refuse_handover(&mut self, replica: &mut Replica) {
        replica.outputs.extend(std::mem::take(&mut self.is_leaving).then_some(Output::RefuseHandover));
    }

    fn answer_seal(&self, replica: &mut Replica) {
        if let Some((coordinator, sealed)) = self.coordinator.zip(self.sealed.clone()) {
            replica.send_message(coordinator, Body::Sealed(sealed));
        }
    }

    fn answer_verification(&self, replica: &mut Replica) {
        if let Some((coordinator, verification)) = self.coordinator.zip(self.verification.clone()) {
            replica.send_message(coordinator, Body::Verified(verification));
        }
    }

    fn answer_rebuild(&self, replica: &mut Replica) {
        if let Some((coordinator, nodes)) = self.coordinator.zip(self.rebuilt_nodes.clone()) {
            replica.send_message(coordinator, Body::RebuildFinished(nodes));
        }
    }

    fn begin_installation(&mut self, replica: &mut Replica, coordinator: Address, log: &LogSummary, suffix: Span) {
        if log.conflicts_with(&replica.log.create_summary()) {
            assert_eq!(replica.state.applied_length, 0, "the coordinator has admitted a process of another timeline");
            replica.log.clear_entries();
        }
        self.pending_suffix = Some(suffix);
        self.continue_installation(replica, coordinator);
    }

    fn continue_installation(&mut self, replica: &mut Replica, coordinator: Address) {
        let start = replica.log.get_committed_length();
        let Some(suffix) = self.pending_suffix.take_if(|suffix| suffix.start <= start) else {
            return replica.send_message(coordinator, Body::Fetch(replica.log.get_fetch_position()));
        };
        if replica.log.replace_suffix(&suffix, Default::default()) {
            replica.open_session();
            replica.send_message(coordinator, Body::Installed);
        }
    }
}

/// Sends the position of a host that has joined to every earlier host, also to those that have left.
fn report_position(replica: &mut Replica) {
    let has_joined = |&index: &HostIndex| index >= replica.settings.initial_host_count && replica.has_had_generation();
    let Some(index) = replica.address.get_host().filter(has_joined) else { return };
    let Some(position) = CommitPosition::new(&replica.log.create_summary()) else { return };
    (0..index).for_each(|host| replica.send_message(Address::Host(host), Body::ReportPosition(position.clone())));
}

/// Records the versions of this host's stores here, on the voters and on the coordinator.
fn publish_versions(replica: &mut Replica, versions: StoreVersions) {
    let Some(generation) = replica.state.get_generation() else { return };
    let mut recipients = BTreeSet::from_iter(generation.list_voters());
    recipients.insert(Address::Coordinator(generation.coordinator));
    recipients.remove(&replica.address);
    replica.record_versions(&versions);
    let versions = Arc::new(versions);
    recipients.into_iter().for_each(|recipient| replica.send_message(recipient, Body::Record(versions.clone())));
}
