//! `withhold-proof` and `split-view`: who gets a proof, and when. It also substitutes a false proof for the valid one.

use super::false_proof::ProofForgery;
use crate::BuilderFaults;
use crate::delay::DelayedOutputs;
use crate::schedule::FaultSchedule;
use slotsim_spec::blocks::meets_proof_threshold;
use slotsim_state::Saveable;
use slotsim_types::{
    Announcement, BlockRef, Context, Event, Message, Nanos, NodeId, NodeTime, Output, Proof, ProofSystemMask, Slot,
};
use slotsim_values::selection::NodeSet;
use std::{collections::BTreeMap, sync::Arc};

/// The data of one TCP segment. `split-view` sends a larger proof in two parts.
const MAX_UNDIVIDED_PROOF_BYTES: u32 = 1448;

/// A copy that is timed for its recipient allows for queueing and processing of one slot divided by this.
const SLACK_DIVISOR: Nanos = 2000;

#[derive(Saveable)]
pub struct ProofRelease {
    /// The validators that get the proof directly. Relays would pass it to their whole group.
    recipients: NodeSet,
    recipients_release_at: NodeTime,
    /// When the copies that are timed for their recipients are completed.
    completion_times: BTreeMap<NodeId, NodeTime>,
    /// Whether the recipients get all but the last bytes as soon as the proof is computed. Whole copies would arrive
    /// over a longer time than the first recipients need to forward theirs to everybody.
    sends_prefix: bool,
    /// When the honest broadcast goes out; `None` for never.
    release_at: Option<NodeTime>,
    forgery: Option<ProofForgery>,
    /// Each with the systems of the valid proof that it replaces.
    false_proofs: Vec<(ProofSystemMask, Arc<Proof>)>,
    /// True from the report of the publication until the end of that call to the honest builder.
    is_first_broadcast: bool,
}

impl ProofRelease {
    /// Returns `None` if `faults` do not affect the proof. `withhold-proof` takes precedence over `split-view`.
    pub fn new(
        context: &Context,
        schedule: &FaultSchedule,
        slot: Slot,
        faults: &BuilderFaults,
        earlier_proof: Option<Arc<Proof>>,
    ) -> Option<ProofRelease> {
        let forgery = ProofForgery::new(faults, earlier_proof);
        let (mut sends_prefix, mut completion_times) = (false, BTreeMap::new());
        let (recipients, recipients_offset, offset) = match (&faults.withhold_proof, &faults.split_view) {
            (Some(withholding), _) => (withholding.recipients.clone(), 0, withholding.release_at),
            (None, Some(split)) => {
                sends_prefix = context.config.proof_wire_bytes > MAX_UNDIVIDED_PROOF_BYTES;
                let final_message_bytes = match sends_prefix {
                    true => Message::ProofSuffix(BlockRef::default()).get_wire_size(context.config),
                    false => context.config.proof_wire_bytes as usize,
                };
                // The last byte of the direct copies leaves the uplink at `early_release_at`.
                let byte_count = split.recipients.len() * final_message_bytes;
                let (config, builder) = (context.config, context.node);
                let upload_time = config.get_upload_time(builder, byte_count);
                let early_offset = split.early_release_at - upload_time;
                if split.is_timed_per_recipient {
                    let slack = config.timing.round_to_tick(config.timing.slot_duration / SLACK_DIVISOR);
                    let time =
                        config.get_observation_deadline(slot) - config.proof_verification_time - upload_time - slack;
                    completion_times
                        .extend(split.recipients.iter().map(|to| (to, time - schedule.get_lead_time(builder, to))));
                }
                (split.recipients.clone(), early_offset, Some(split.late_release_at))
            }
            (None, None) if forgery.is_some() => (NodeSet::default(), 0, Some(0)),
            (None, None) => return None,
        };
        let slot_start = context.config.get_slot_start(slot);
        Some(ProofRelease {
            recipients,
            recipients_release_at: slot_start + recipients_offset,
            completion_times,
            sends_prefix,
            release_at: offset.map(|offset| slot_start.saturating_add(offset)),
            forgery,
            false_proofs: Vec::new(),
            is_first_broadcast: false,
        })
    }

    /// Returns the earliest time at which any node is sent the proof.
    fn get_first_release_time(&self) -> Option<NodeTime> {
        if self.recipients.is_empty() { self.release_at } else { Some(self.recipients_release_at) }
    }

    pub fn is_valid_proof_published(&self, now: NodeTime) -> bool {
        self.forgery.is_none() && self.get_first_release_time().is_some_and(|time| time <= now)
    }

    /// Returns the latest substitute for the systems of `valid_proof`, or else for any.
    pub fn find_false_proof(&self, valid_proof: &Proof) -> Option<&Arc<Proof>> {
        let matching = self.false_proofs.iter().rfind(|(systems, _)| *systems == valid_proof.get_system_mask());
        matching.or(self.false_proofs.last()).map(|(_, proof)| proof)
    }

    pub fn end_first_broadcast(&mut self) {
        self.is_first_broadcast = false;
    }

    /// Handles the report of the publication, or a message that carries the proof. The report comes first.
    pub fn filter_output(&mut self, context: &mut Context, delayed_outputs: &mut DelayedOutputs, mut output: Output) {
        match &mut output {
            Output::Report(Event::ProofPublished(proof)) => return self.publish_proof(context, delayed_outputs, proof),
            Output::Send {
                message: Message::Relay { announcement, .. } | Message::Announcement(announcement), ..
            } => {
                if let Announcement::Proof(proof) = announcement
                    && let Some(false_proof) = self.find_false_proof(proof)
                {
                    *announcement = Announcement::Proof(false_proof.clone());
                }
            }
            Output::Send { message: Message::ProofGossip(gossip), .. } => {
                gossip.proof = gossip.proof.take().map(|proof| self.find_false_proof(&proof).cloned().unwrap_or(proof));
            }
            _ => {}
        }
        // Retries and responses before the release are dropped, because the delayed first broadcast covers every node.
        if let Some(release_at) = self.release_at.filter(|&time| self.is_first_broadcast || time <= context.now) {
            delayed_outputs.emit_at(context, release_at, output);
        }
    }

    fn publish_proof(&mut self, context: &mut Context, delayed_outputs: &mut DelayedOutputs, valid_proof: &Arc<Proof>) {
        self.is_first_broadcast = true;
        let false_proof = self.forgery.as_ref().map(|forgery| forgery.create_proof(context, valid_proof));
        self.false_proofs.extend(false_proof.clone().map(|proof| (valid_proof.get_system_mask(), proof)));
        let proof = false_proof.as_ref().unwrap_or(valid_proof);
        let Some(release_at) = self.get_first_release_time() else { return };
        // An unchanged earlier proof has been reported before, and is no proof of this block.
        if proof.claim.block == valid_proof.claim.block {
            delayed_outputs.emit_at(context, release_at, Output::Report(Event::ProofPublished(proof.clone())));
        }
        // The recipients get a complete proof in one message.
        if !meets_proof_threshold(context.config, valid_proof.count_systems()) {
            return;
        }
        // Connections to other regions need the most time for slow start, so their prefixes leave first.
        let get_region = |node: NodeId| context.config.placements[node.as_usize()].region;
        let mut recipients: Vec<_> = self.recipients.iter().collect();
        recipients.sort_by_key(|&recipient| self.sends_prefix && get_region(recipient) == get_region(context.node));
        for to in recipients {
            let message = if self.sends_prefix {
                context.send(to, Message::ProofPrefix(proof.clone()));
                Message::ProofSuffix(proof.claim.block)
            } else {
                Message::Announcement(Announcement::Proof(proof.clone()))
            };
            let time = self.completion_times.get(&to).map_or(release_at, |&time| time.max(release_at));
            delayed_outputs.emit_at(context, time, Output::Send { to, message });
        }
    }
}
