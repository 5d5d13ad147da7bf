//! One attempt of the coordinator to start a generation: seal the members, adopt the latest log, validate, and install.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use slotsim_types::NodeId;

use crate::cause::Cause;
use crate::checkpoint::{Checkpoint, Party, Verification};
use crate::entry::{Entry, InputEntry, RestartCause};
use crate::generation::{Address, Generation, GenerationId, list_remaining_hosts};
use crate::input::Input;
use crate::log::Log;
use crate::message::{Body, Message, SealedHost};
use crate::output::Output;
use crate::placement::Placement;
use crate::quorum::{Answer, Survey};
use crate::replica::{RETRY_TICKS, Replica};
use crate::settings::{CoordinatorSettings, HostIndex, ProcessId, convert_to_ticks};
use crate::snapshot::FetchPosition;
use crate::validation::{Assessment, Verdict};
use crate::witness::CommitPosition;

pub(crate) struct Attempt {
    pub members: Arc<BTreeMap<HostIndex, ProcessId>>,
    pub phase: Phase,
    /// Whether a running process has seen a committed entry that no sealed log has.
    pub has_lost_entries: bool,
    pub placement: Placement,
    /// The hosts that may be left out, because they have timed out or depart.
    absent_hosts: BTreeSet<HostIndex>,
    excluded_hosts: BTreeSet<HostIndex>,
    /// The members that must end their nodes before they answer the seal.
    stopping_hosts: BTreeSet<HostIndex>,
    sealed_hosts: BTreeMap<HostIndex, Arc<SealedHost>>,
    installed_hosts: BTreeSet<HostIndex>,
    /// The log from which the generation would continue. It replaces the coordinator's only after the validation.
    log: Log,
    assessment: Assessment,
    /// The inputs of `log` that the coordinator has not applied.
    pending_inputs: Vec<InputEntry>,
    /// The checkpoint from which the nodes would replay.
    checkpoint: Checkpoint,
    verifications: BTreeMap<Party, Verification>,
    /// The nodes whose rebuild each host has not answered for yet, and the cause of the restart that follows.
    pending_rebuilds: BTreeMap<HostIndex, BTreeSet<NodeId>>,
    restart_cause: RestartCause,
    /// Set while the attempt plans an admission-only generation: the cause of the restart that it otherwise falls back to.
    deferred_restart: Option<RestartCause>,
    /// The latest that the coordinator had seen before the seal.
    seen_position: Option<CommitPosition>,
    sealed_at: u64,
    requested_at: u64,
}

#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(crate) enum Phase {
    Sealing,
    /// This host has committed entries that `log` lacks.
    Fetching(Address),
    /// A store is lost, so an admission-only generation needs a restart that can follow it.
    CountingLossesForAdmission,
    VerifyingCheckpoint,
    /// A replay has failed, and the hosts complete the stores that the restart would otherwise count as lost.
    FinishingRebuilds,
    ListingFaultyValidators,
    CheckingShards,
    AwaitingLeaseExpiry,
    Installing,
    /// The `Start` is proposed or committed.
    Starting,
}

/// How far an attempt has come: its phase, and the number of answers or fetched items in that.
pub(crate) type Step = (Phase, usize);

/// Why an attempt ends without a generation.
pub(crate) enum Abort {
    Refused(Cause),
    /// The members and the number were chosen from a log that has grown since.
    StaleStatus,
    /// The next attempt must stop every node.
    StopAllNodes,
    /// The moves are optional, and lack the replay or the intact stores that they need. The next attempt recovers without them.
    Unplanned,
}

impl Attempt {
    pub fn begin(
        replica: &mut Replica,
        generation: GenerationId,
        members: BTreeMap<HostIndex, ProcessId>,
        stopping_hosts: BTreeSet<HostIndex>,
        seen_position: Option<CommitPosition>,
        absent_hosts: BTreeSet<HostIndex>,
        placement: Placement,
    ) -> Attempt {
        replica.seal_log(generation);
        let mut attempt = Attempt {
            members: Arc::new(members),
            phase: Phase::Sealing,
            has_lost_entries: false,
            placement,
            absent_hosts,
            excluded_hosts: BTreeSet::new(),
            stopping_hosts,
            sealed_hosts: BTreeMap::new(),
            installed_hosts: BTreeSet::new(),
            log: replica.log.clone(),
            assessment: Assessment::default(),
            pending_inputs: Vec::new(),
            checkpoint: Checkpoint::default(),
            verifications: BTreeMap::new(),
            pending_rebuilds: BTreeMap::new(),
            restart_cause: RestartCause::FirstStart,
            deferred_restart: None,
            seen_position,
            sealed_at: 0,
            requested_at: 0,
        };
        attempt.enter_phase(replica, Phase::Sealing);
        attempt
    }

    pub fn is_sealed(&self) -> bool {
        self.sealed_hosts.len() == self.members.len()
    }

    pub fn get_step(&self) -> Step {
        let FetchPosition { entry_index, input_index } = self.log.get_fetch_position();
        match self.phase {
            Phase::Fetching(_) => (self.phase, entry_index + input_index),
            _ => (self.phase, self.members.len() - self.list_awaited_hosts().len()),
        }
    }

    /// Returns the members whose answers the current phase still needs.
    pub fn list_awaited_hosts(&self) -> BTreeSet<HostIndex> {
        let is_awaited = |host: &HostIndex| match self.phase {
            Phase::Sealing => !self.sealed_hosts.contains_key(host),
            Phase::Fetching(source) => source == Address::Host(*host),
            Phase::VerifyingCheckpoint => !self.verifications.contains_key(&Party::Host(*host)),
            Phase::FinishingRebuilds => self.pending_rebuilds.contains_key(host),
            Phase::Installing => !self.installed_hosts.contains(host),
            _ => false,
        };
        self.members.keys().copied().filter(is_awaited).collect()
    }

    /// Sends the requests of `phase`.
    fn enter_phase(&mut self, replica: &mut Replica, phase: Phase) {
        (self.phase, self.requested_at) = (phase, replica.tick);
        for host in self.list_awaited_hosts() {
            let request = match phase {
                Phase::Sealing => Body::Seal {
                    members: self.members.clone(),
                    joined_hosts: replica.joined_hosts.as_slice().into(),
                    must_stop_nodes: self.stopping_hosts.contains(&host),
                },
                Phase::Fetching(_) => Body::FetchSealed(self.log.get_fetch_position()),
                Phase::VerifyingCheckpoint => {
                    Body::Verify { checkpoint: self.checkpoint.clone().into(), nodes: self.assessment.list_nodes(host) }
                }
                Phase::FinishingRebuilds => Body::FinishRebuild(self.pending_rebuilds[&host].clone()),
                _ => Body::Install { log: Box::new(replica.log.create_summary()), suffix: replica.log.copy_suffix() },
            };
            replica.send_message(Address::Host(host), request);
        }
    }

    pub fn handle_input(
        &mut self,
        replica: &mut Replica,
        settings: &CoordinatorSettings,
        input: Input,
    ) -> Result<(), Abort> {
        match (input, self.phase) {
            (Input::Tick, phase) if replica.tick - self.requested_at >= RETRY_TICKS => self.enter_phase(replica, phase),
            (Input::Message(message), _) => self.handle_message(replica, settings, message)?,
            (Input::CheckpointVerified { generation, intact_parts, mismatched_nodes }, Phase::VerifyingCheckpoint)
                if generation == replica.generation =>
            {
                self.verifications.insert(Party::Coordinator, Verification { intact_parts, mismatched_nodes });
                self.prepare_replay(replica, settings)?;
            }
            (Input::FaultyValidators { generation, validators }, Phase::CountingLossesForAdmission)
                if generation == replica.generation =>
            {
                let can_restart = self.assessment.can_restart_after_rebuilds(&replica.settings, &validators);
                match self.deferred_restart.take_if(|_| !can_restart) {
                    Some(cause) => self.prepare_restart(replica, cause)?,
                    None => self.request_verifications(replica),
                }
            }
            (Input::FaultyValidators { generation, validators }, Phase::ListingFaultyValidators)
                if generation == replica.generation =>
            {
                match self.assessment.count_losses(&replica.settings, &validators) {
                    Verdict::Restart => self.phase = Phase::AwaitingLeaseExpiry,
                    Verdict::CheckShards(holders) => {
                        let node_hosts = self.assessment.node_hosts.clone();
                        replica.outputs.push(Output::CheckShards { generation, holders, node_hosts });
                        self.phase = Phase::CheckingShards;
                    }
                    Verdict::StopAllNodes => return Err(Abort::StopAllNodes),
                    Verdict::Refuse(cause) => return Err(Abort::Refused(cause)),
                }
            }
            (Input::ShardsChecked { generation, result }, Phase::CheckingShards)
                if generation == replica.generation =>
            {
                let losses = self.assessment.losses.clone();
                result.map_err(|error| Abort::Refused(Cause::TooFewShards { error, losses }))?;
                self.phase = Phase::AwaitingLeaseExpiry;
            }
            _ => {}
        }
        if self.phase == Phase::AwaitingLeaseExpiry {
            self.assessment.check_timeline(&replica.settings).map_err(Abort::Refused)?;
            if self.assessment.has_every_host()
                || replica.tick - self.sealed_at > convert_to_ticks(settings.lease_duration)
            {
                self.install_log(replica);
            }
        }
        Ok(())
    }

    fn handle_message(
        &mut self,
        replica: &mut Replica,
        settings: &CoordinatorSettings,
        message: Message,
    ) -> Result<(), Abort> {
        let sender = message.from.get_host().filter(|_| message.generation == replica.generation);
        match (&message.body, sender, self.phase) {
            (Body::Sealed(sealed), Some(host), Phase::Sealing) => {
                self.sealed_hosts.insert(host, sealed.clone());
                if self.is_sealed() {
                    self.sealed_at = replica.tick;
                    self.adopt_latest_log(replica, settings)?;
                }
            }
            (Body::Committed(batch), Some(_), Phase::Fetching(_)) => {
                if self.log.extend_committed(batch) {
                    self.adopt_latest_log(replica, settings)?;
                }
            }
            (Body::Verified(verification), Some(host), Phase::VerifyingCheckpoint) => {
                self.verifications.insert(Party::Host(host), verification.clone());
                self.prepare_replay(replica, settings)?;
            }
            (Body::RebuildFinished(nodes), Some(host), Phase::FinishingRebuilds) => {
                self.pending_rebuilds.remove(&host);
                self.assessment.record_rebuilds(nodes);
                if self.pending_rebuilds.is_empty() {
                    self.prepare_restart(replica, self.restart_cause.clone())?;
                }
            }
            (Body::Installed, Some(host), Phase::Installing) => {
                self.installed_hosts.insert(host);
                if self.installed_hosts.len() == self.members.len() {
                    replica.add_proposal(Entry::Start(Arc::new(self.assessment.create_start(&replica.settings))));
                    self.phase = Phase::Starting;
                }
            }
            _ => replica.handle_message(message),
        }
        Ok(())
    }

    fn adopt_latest_log(&mut self, replica: &mut Replica, settings: &CoordinatorSettings) -> Result<(), Abort> {
        let (own_log, own_suffix) = (replica.log.create_summary(), replica.log.copy_suffix());
        let hosts = self.sealed_hosts.iter().map(|(&index, host)| Answer {
            host: index,
            process: self.members[&index],
            log: &host.log,
            has_started: host.has_started,
        });
        let survey = Survey::new(replica.process, &own_log, hosts);
        let own_position = self.seen_position.clone().map(|position| (replica.address, position));
        let mut positions = self.sealed_hosts.values().flat_map(|host| &host.seen_positions).chain(&own_position);
        // A coordinator may have seen the entries on any declared host, and a host has them itself.
        let is_loss_accepted = |witness: &Address| match witness {
            Address::Host(host) => settings.declared_lost_hosts.contains(host),
            Address::Coordinator(_) => !settings.declared_lost_hosts.is_empty(),
        };
        self.has_lost_entries = positions
            .any(|(witness, position)| !is_loss_accepted(witness) && position.is_after(survey.get_latest_log()));
        let (source, longest_log) = survey.get_longest_log();
        if self.log.get_committed_length() < longest_log.committed_length {
            self.enter_phase(replica, Phase::Fetching(source));
            return Ok(());
        }
        for (owner, _) in survey.list_ranked_logs() {
            let suffix = owner.get_host().map_or(&own_suffix, |host| &self.sealed_hosts[&host].suffix);
            if self.log.replace_suffix(suffix, Default::default()) {
                break;
            }
        }
        // The statuses that began the attempt may have been stale. The sealed logs are final.
        let latest_log = self.log.create_summary();
        survey.check_quorum(&replica.settings, &latest_log, &settings.declared_lost_hosts).map_err(Abort::Refused)?;
        if survey.get_highest_number() >= replica.generation.number {
            return Err(Abort::StaleStatus);
        }
        self.validate_stores(replica, settings)
    }

    fn validate_stores(&mut self, replica: &mut Replica, settings: &CoordinatorSettings) -> Result<(), Abort> {
        let mut state = replica.state.clone();
        self.pending_inputs = self.log.advance_state(&mut state, self.log.get_length());
        if let Some(previous) = state.get_generation() {
            if replica.has_had_generation() && previous.coordinator != replica.process {
                return Err(Abort::Refused(Cause::Replaced));
            }
            let runs_outside =
                |host: &_| self.sealed_hosts[host].is_running && previous.members.get(host) != self.members.get(host);
            let outside_hosts = BTreeSet::from_iter(self.members.keys().copied().filter(runs_outside));
            let has_excluded_host = self.members.keys().any(|host| previous.excluded_hosts.contains(host));
            if has_excluded_host || (replica.settings.is_wall_clock && !outside_hosts.is_empty()) {
                return Err(Abort::StaleStatus);
            } else if !outside_hosts.is_empty() {
                return Err(Abort::Refused(Cause::OtherTimeline(outside_hosts)));
            }
        }
        // Such a host has deleted its checkpoints, so its nodes would restart and run further slots. The end of a timeline
        // that a restore has discarded does not count.
        let is_complete = |host: &SealedHost| host.inventory.final_generation.is_some_and(|it| state.is_in_lineage(it));
        let complete_hosts = self.sealed_hosts.iter().filter(|(_, host)| is_complete(host));
        let complete_hosts = BTreeSet::from_iter(complete_hosts.map(|(&index, _)| index));
        if !complete_hosts.is_empty() {
            return Err(Abort::Refused(Cause::RunComplete(complete_hosts)));
        }
        // A log that was not adopted may have given the same indices to other hosts.
        let common_count =
            replica.joined_hosts.iter().zip(&state.joined_hosts).take_while(|(own, it)| own == it).count();
        if replica.joined_hosts.drain(common_count..).len() > 0 {
            return Err(Abort::StaleStatus);
        }
        // A host that has joined after the last generation may be the only one that knows of a later generation.
        if !replica.has_had_generation() && state.joined_hosts.len() > common_count {
            replica.learn_hosts(&state.joined_hosts);
            return Err(Abort::StaleStatus);
        }
        let previous = state.get_generation().map(Arc::as_ref);
        let absent_hosts = &list_remaining_hosts(&replica.settings, previous) - &self.members.keys().copied().collect();
        if !absent_hosts.is_subset(&self.absent_hosts) {
            return Err(Abort::StaleStatus);
        }
        if !replica.settings.is_wall_clock {
            self.excluded_hosts =
                previous.iter().flat_map(|it| &it.excluded_hosts).copied().chain(absent_hosts).collect();
        }
        self.assessment = Assessment::new(replica, &state, &self.sealed_hosts, settings).map_err(Abort::Refused)?;
        if self.has_lost_entries {
            return Err(Abort::Refused(Cause::LostEntries));
        }
        self.assessment.move_orphans(&replica.settings, &self.placement);
        let checkpoint = self.assessment.select_checkpoint(&state, settings).or_else(|cause| {
            let is_optional = self.placement.needs_replay || self.placement.is_planned;
            let checkpoint = self.assessment.select_admission_checkpoint(&state, &cause).filter(|_| !is_optional);
            self.deferred_restart = checkpoint.as_ref().map(|_| cause.clone());
            checkpoint.ok_or(cause)
        });
        match checkpoint {
            Ok(checkpoint) => {
                self.assessment.check_timeline(&replica.settings).map_err(Abort::Refused)?;
                self.checkpoint = checkpoint;
                if self.deferred_restart.is_some() && !self.assessment.losses.is_empty() {
                    self.request_faulty_validators(replica, Phase::CountingLossesForAdmission);
                } else {
                    self.request_verifications(replica);
                }
            }
            Err(cause) => self.prepare_restart(replica, cause)?,
        }
        Ok(())
    }

    fn request_verifications(&mut self, replica: &mut Replica) {
        let (generation, checkpoint) = (replica.generation, self.checkpoint.clone());
        replica.outputs.push(Output::VerifyCheckpoint { generation, checkpoint, nodes: BTreeSet::new() });
        self.enter_phase(replica, Phase::VerifyingCheckpoint);
    }

    /// `phase` handles the answer.
    fn request_faulty_validators(&mut self, replica: &mut Replica, phase: Phase) {
        let get_input = |entry: &Entry| if let Entry::Input(input) = entry { Some(input.clone()) } else { None };
        let mut pending_inputs = self.pending_inputs.clone();
        pending_inputs.extend(replica.iter_proposals().filter_map(get_input));
        let (generation, time) = (replica.generation, self.assessment.start_time);
        replica.outputs.push(Output::ListFaultyValidators { generation, time, pending_inputs });
        self.phase = phase;
    }

    /// Continues once the members and the coordinator have verified the checkpoint.
    fn prepare_replay(&mut self, replica: &mut Replica, settings: &CoordinatorSettings) -> Result<(), Abort> {
        let Some(settings) = settings.replay.as_ref().filter(|_| self.verifications.len() > self.members.len()) else {
            return Ok(());
        };
        let mismatched_nodes =
            BTreeSet::from_iter(self.verifications.values().flat_map(|it| &it.mismatched_nodes).copied());
        if self.placement.is_planned
            && (!mismatched_nodes.is_empty() || !self.assessment.plan_moves(&replica.settings, &self.placement))
        {
            return Err(Abort::Unplanned);
        }
        // No node rewinds in an admission, but a rebuild would complete a store from a checkpoint that it does not match.
        if let Some(cause) =
            self.deferred_restart.take_if(|_| !mismatched_nodes.is_disjoint(&self.assessment.rebuildable_nodes))
        {
            return self.prepare_restart(replica, cause);
        }
        if !self.assessment.plan_replay(&self.checkpoint, &self.verifications, settings) {
            let cause = self.deferred_restart.take().unwrap_or(RestartCause::PartLost);
            return self.prepare_restart(replica, cause);
        }
        self.phase = Phase::AwaitingLeaseExpiry;
        Ok(())
    }

    fn prepare_restart(&mut self, replica: &mut Replica, cause: RestartCause) -> Result<(), Abort> {
        if self.placement.is_planned || self.placement.needs_replay {
            return Err(Abort::Unplanned);
        }
        if matches!(cause, RestartCause::ReplayDiffers(_) | RestartCause::ReplayFailed(_)) {
            self.pending_rebuilds = std::mem::take(&mut self.assessment.finishable_rebuilds);
        }
        if !self.pending_rebuilds.is_empty() {
            if self.sealed_hosts.values().any(|host| host.is_running) {
                return Err(Abort::StopAllNodes);
            }
            self.restart_cause = cause;
            self.enter_phase(replica, Phase::FinishingRebuilds);
            return Ok(());
        }
        self.assessment.plan_restart(cause);
        self.phase = Phase::AwaitingLeaseExpiry;
        if self.assessment.needs_count(&replica.settings) {
            self.request_faulty_validators(replica, Phase::ListingFaultyValidators);
        }
        Ok(())
    }

    /// The first step of an attempt that changes a file.
    fn install_log(&mut self, replica: &mut Replica) {
        self.log.append_entry(Entry::Generation(Arc::new(Generation {
            id: replica.generation,
            coordinator: replica.process,
            members: (*self.members).clone(),
            excluded_hosts: self.excluded_hosts.clone(),
            joined_hosts: replica.joined_hosts.clone(),
            build: self.assessment.build.clone(),
        })));
        replica.log = std::mem::take(&mut self.log);
        replica.open_session();
        self.enter_phase(replica, Phase::Installing);
    }
}
