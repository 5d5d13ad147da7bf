//! An origin's delivery of one announcement to every group, with retries through other relays.
//!
//! If round trips exceed the timeout, no acknowledgement can tell a slow relay from a failed one before the deadlines. The
//! members are then still addressed directly at the usual timeout, and only the attempts that add nothing to that are omitted
//! (`journal/decisions/retries-under-delay.md`).

use super::groups::{Group, Groups};
use slotsim_state::Saveable;
use slotsim_types::{Announcement, Bitmap, BroadcastId, Config, Context, Message, NodeId, Slot, Timer};
use smallvec::SmallVec;
use std::{cmp::Reverse, sync::Arc};

/// Each attempt uses this many times the relays of the one before, so that the third covers a group of 36.
pub const RELAY_GROWTH_FACTOR: usize = 6;

/// The timeouts after which a block is sent again to the groups whose relays have acknowledged it, if it lacks prevotes.
pub const FIRST_RETRY_TIMEOUT_COUNT: i64 = 2;

/// The timeouts that relays get to find the invalid signatures of their groups before more relays repeat that work.
const BACKOFF_TIMEOUT_COUNT: i64 = 3;

/// The validators that are probed at one timeout, rounded up to an equal number in each group. They show when an outage has ended.
const PROBE_COUNT: usize = 30;

/// A validator forwards no chunk before it has the block, so under message loss fewer copies delay the payload.
const BACKUP_RELAY_COUNT: usize = 6;

type Recipients = SmallVec<[NodeId; RELAY_GROWTH_FACTOR]>;

#[derive(Clone, Copy, Saveable)]
struct GroupProgress {
    tried_count: usize,
    next_relay_count: usize,
    is_finished: bool,
    /// The timeout at which the members were last addressed directly.
    direct_timeout_count: Option<i64>,
}

/// What a group gets at one timeout.
#[derive(Clone, Copy)]
enum Attempt {
    Relays,
    /// Nothing, or [`BACKUP_RELAY_COUNT`] relays for a block, in place of relays whose answers could not arrive before the
    /// direct attempt.
    SkippedRelays,
    Direct,
    /// A few members, in place of a repeated direct attempt, until the answers to the last one are due.
    Probe,
}

#[derive(Saveable)]
pub struct Broadcast {
    pub id: BroadcastId,
    pub announcement: Announcement,
    slot: Slot,
    /// Validators that recently signed or acknowledged something.
    responsive: Bitmap,
    /// The relays that were sent the announcement.
    addressed: Bitmap,
    /// Those of them that were asked to forward it.
    tried: Bitmap,
    progress: Vec<GroupProgress>,
    timeout_count: i64,
    /// The timeout before which a stalled round is not retried, once an invalid aggregate has been seen.
    backoff_end: Option<i64>,
    previous_attested_count: usize,
    /// Indexed by timeout: the other nodes that were first addressed then.
    new_recipients: Vec<Bitmap>,
    /// The fewest timeouts between an attempt and its acknowledgement. Faulty relays cannot raise a minimum.
    round_trip_timeout_count: Option<i64>,
    /// The last timeout had probes. Their answers are no sign that the other members have the announcement.
    has_probed: bool,
}

impl Broadcast {
    /// Sends `announcement` to `relay_count` relays in each group that has a member outside `attested`.
    pub fn start(
        context: &mut Context,
        groups: &Groups,
        id: BroadcastId,
        announcement: Announcement,
        responsive: Bitmap,
        relay_count: usize,
        attested: Option<&Bitmap>,
    ) -> Broadcast {
        let progress = GroupProgress {
            tried_count: 0,
            next_relay_count: relay_count,
            is_finished: false,
            direct_timeout_count: None,
        };
        let mut broadcast = Broadcast {
            id,
            announcement,
            slot: context.get_slot(),
            responsive,
            progress: vec![progress; groups.groups.len()],
            addressed: Bitmap::default(),
            tried: Bitmap::default(),
            timeout_count: 0,
            backoff_end: None,
            previous_attested_count: 0,
            new_recipients: Vec::new(),
            round_trip_timeout_count: None,
            has_probed: false,
        };
        broadcast.send_attempts(context, groups, attested, false);
        broadcast
    }

    /// Returns whether the acknowledgement has ended the retries for its group.
    pub fn handle_acknowledgement(&mut self, groups: &Groups, relay: NodeId) -> bool {
        let Some(index) = groups.get_group_index(relay) else { return false };
        self.responsive.insert(relay);
        if let Some(sent_count) = self.new_recipients.iter().position(|recipients| recipients.contains(relay)) {
            let count = self.timeout_count - sent_count as i64;
            self.round_trip_timeout_count = Some(self.round_trip_timeout_count.map_or(count, |known| known.min(count)));
        }
        !std::mem::replace(&mut self.progress[index].is_finished, true)
    }

    /// Returns whether every group has acknowledged, or has been addressed directly.
    pub fn is_delivered(&self) -> bool {
        self.progress.iter().all(|progress| progress.is_finished)
    }

    /// Returns whether a timeout has passed, and no other node has acknowledged within one.
    pub fn has_slow_round_trips(&self) -> bool {
        self.timeout_count > 0 && self.round_trip_timeout_count != Some(0)
    }

    pub fn has_addressed(&self, relay: NodeId) -> bool {
        self.addressed.contains(relay)
    }

    /// Keeps the next attempt to a few relays per group. They find invalid signatures in parallel, whereas direct
    /// answers would leave the origin to verify every validator's.
    pub fn limit_relay_count(&mut self) {
        self.backoff_end.get_or_insert(0);
        for progress in &mut self.progress {
            progress.next_relay_count = progress.next_relay_count.min(RELAY_GROWTH_FACTOR);
        }
    }

    /// Retries where necessary, and returns whether the broadcast goes on. `attested` holds the validators that have
    /// answered, for as long as the origin needs more answers.
    pub fn handle_timer(&mut self, context: &mut Context, groups: &Groups, attested: Option<&Bitmap>) -> bool {
        self.timeout_count += 1;
        let timing = &context.config.timing;
        if self.timeout_count * timing.relay_timeout > timing.observation_deadline
            || (attested.is_none() && self.is_delivered())
        {
            return false;
        }
        // While answers keep arriving, the relays that acknowledged are probably only slow, and retries add load.
        let attested_count = attested.map_or(0, Bitmap::len);
        let has_progressed = std::mem::replace(&mut self.previous_attested_count, attested_count) < attested_count;
        let has_progressed = !std::mem::take(&mut self.has_probed) && has_progressed;
        let count = self.timeout_count;
        let is_stalled = attested.is_some()
            && match (self.backoff_end, &self.announcement) {
                (Some(backoff_end), _) => count >= backoff_end.max(2),
                // Votes have three times as long as prevotes, and follow the slot's largest burst of work.
                (None, Announcement::PrevoteCertificate(..)) => {
                    count >= 4 && count % 2 == 0 && (!has_progressed || count % 6 == 0)
                }
                (None, _) => count >= FIRST_RETRY_TIMEOUT_COUNT && (!has_progressed || count % 3 == 0),
            };
        self.backoff_end = self.backoff_end.map(|end| if is_stalled { count + BACKOFF_TIMEOUT_COUNT } else { end });
        self.send_attempts(context, groups, attested, is_stalled);
        true
    }

    fn choose_attempt(&self, config: &Config, progress: &GroupProgress, member_count: usize) -> Attempt {
        let tried_count = progress.tried_count + progress.next_relay_count;
        if tried_count >= member_count {
            let is_overdue =
                |sent_count| self.round_trip_timeout_count.is_some_and(|count| self.timeout_count - sent_count > count);
            return if progress.direct_timeout_count.is_none_or(is_overdue) { Attempt::Direct } else { Attempt::Probe };
        }
        let is_next_direct =
            self.backoff_end.is_none() && tried_count + RELAY_GROWTH_FACTOR * progress.next_relay_count >= member_count;
        // The timeout of a large proof includes its upload, so the relays can still spare the builder the direct copies.
        let is_large = matches!(self.announcement, Announcement::Proof(_)) && !config.has_small_proofs();
        let is_skipped = is_next_direct && self.has_slow_round_trips() && !is_large;
        if is_skipped { Attempt::SkippedRelays } else { Attempt::Relays }
    }

    /// Returns whether `message_count` direct messages occupy the uplink beyond the next timeout. Further groups then wait,
    /// so that their answers can still cancel the attempt, and no certificate queues behind it. A proof's timeout includes
    /// its upload.
    fn is_uplink_full(&self, context: &Context, groups: &Groups, message_count: usize) -> bool {
        let (config, skipped) = (context.config, Some(groups.all_validators.clone()));
        let message = Message::Relay { id: self.id, announcement: self.announcement.clone(), skipped };
        !matches!(self.announcement, Announcement::Proof(_))
            && config.get_upload_time(context.node, message_count * message.get_wire_size(config))
                > config.timing.relay_timeout
    }

    fn choose_relays(&self, config: &Config, group: &Group, progress: &GroupProgress) -> Recipients {
        let first = matches!(self.announcement, Announcement::Proof(_)).then(|| group.get_proof_relay());
        let others = group.iter_relays(self.slot, &self.responsive).filter(|&relay| Some(relay) != first);
        let untried = first.into_iter().chain(others).filter(|&relay| !self.tried.contains(relay));
        // A retry spreads over the group, because the fastest members may all be down or faulty.
        let count_responsive = || untried.clone().filter(|&relay| self.responsive.contains(relay)).count();
        let step = if progress.tried_count == 0 { 1 } else { count_responsive() / progress.next_relay_count };
        // With unequal stakes most members may be faulty, so half of a retry goes to the largest ones.
        let mut largest = Vec::new();
        if progress.tried_count > 0 && config.stakes.is_some() {
            largest.extend(untried.clone());
            largest.sort_by_key(|&relay| Reverse(config.get_stake(relay)));
            largest.truncate(progress.next_relay_count / 2);
        }
        let spread = untried.step_by(step.max(1)).filter(|relay| !largest.contains(relay));
        largest.iter().copied().chain(spread).take(progress.next_relay_count).collect()
    }

    fn send_attempts(&mut self, context: &mut Context, groups: &Groups, attested: Option<&Bitmap>, is_stalled: bool) {
        let skipped = attested.map(|attested| Arc::new(attested.clone()));
        if let Some(attested) = attested {
            self.responsive.union_with(attested);
        }
        let (mut message_count, mut new_recipients) = (0, Bitmap::default());
        let mut indices = Vec::from_iter(0..groups.groups.len());
        indices.sort_by_key(|&index| (self.progress[index].is_finished, self.progress[index].direct_timeout_count));
        for index in indices {
            let (group, progress) = (&groups.groups[index], self.progress[index]);
            let is_unanswered = |&node: &NodeId| attested.is_none_or(|attested| !attested.contains(node));
            let unanswered = group.members.iter().copied().filter(is_unanswered);
            if (progress.is_finished && !is_stalled) || unanswered.clone().next().is_none() {
                self.progress[index].is_finished = true;
                continue;
            }
            let attempt = self.choose_attempt(context.config, &progress, group.members.len());
            let recipients: Recipients = match attempt {
                Attempt::Relays => self.choose_relays(context.config, group, &progress),
                Attempt::SkippedRelays if self.announcement.get_block().is_some() => {
                    let next_relay_count = BACKUP_RELAY_COUNT;
                    self.choose_relays(context.config, group, &GroupProgress { next_relay_count, ..progress })
                }
                Attempt::SkippedRelays => Recipients::new(),
                Attempt::Direct if self.is_uplink_full(context, groups, message_count) => continue,
                Attempt::Direct => unanswered.collect(),
                Attempt::Probe => {
                    let count = PROBE_COUNT.div_ceil(groups.groups.len()).min(unanswered.clone().count());
                    unanswered.cycle().skip(self.timeout_count as usize * count).take(count).collect()
                }
            };
            message_count += recipients.len();
            for relay in recipients {
                let is_relay = matches!(attempt, Attempt::Relays | Attempt::SkippedRelays);
                let skipped = if is_relay { skipped.clone() } else { Some(groups.all_validators.clone()) };
                context.send(relay, Message::Relay { id: self.id, announcement: self.announcement.clone(), skipped });
                if self.addressed.insert(relay) && relay != context.node {
                    new_recipients.insert(relay);
                }
                if is_relay {
                    self.tried.insert(relay);
                }
            }
            let progress = &mut self.progress[index];
            match attempt {
                Attempt::Relays | Attempt::SkippedRelays => {
                    progress.is_finished = false;
                    progress.tried_count += progress.next_relay_count;
                    progress.next_relay_count *= RELAY_GROWTH_FACTOR;
                }
                Attempt::Direct => {
                    (progress.is_finished, progress.direct_timeout_count) = (true, Some(self.timeout_count))
                }
                Attempt::Probe => self.has_probed = true,
            }
        }
        self.new_recipients.push(new_recipients);
        let mut timeout = context.config.timing.relay_timeout;
        if matches!(self.announcement, Announcement::Proof(_)) {
            timeout += context.config.get_proof_transfer_time(context.node, message_count);
        } else {
            // Signer sets grow with the validators. A retry that queues behind the first attempt would only delay it.
            let attempt_bytes = groups.groups.len() * self.announcement.get_wire_size(context.config);
            timeout = timeout.max(2 * context.config.get_upload_time(context.node, attempt_bytes));
        }
        context.set_timer(context.now + timeout, Timer::Broadcast(self.id));
    }
}
