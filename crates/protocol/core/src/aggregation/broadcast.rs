//! An origin's delivery of one announcement to every group, with retries through other relays.

use super::Groups;
use slotsim_state::Saveable;
use slotsim_types::{Announcement, Bitmap, BroadcastId, Context, Message, NodeId, Slot, Timer};
use smallvec::SmallVec;
use std::{cmp::Reverse, sync::Arc};

/// Each attempt uses this many times the relays of the one before, so that the third covers a group of 36.
pub const RELAY_GROWTH_FACTOR: usize = 6;

/// The timeouts after which a block is sent again to the groups whose relays have acknowledged it, if it lacks prevotes.
pub const FIRST_RETRY_TIMEOUT_COUNT: i64 = 2;

/// The timeouts that relays get to find the invalid signatures of their groups before more relays repeat that work.
const BACKOFF_TIMEOUT_COUNT: i64 = 3;

#[derive(Clone, Copy, Saveable)]
struct GroupProgress {
    tried_count: usize,
    next_relay_count: usize,
    is_finished: bool,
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
        let progress = GroupProgress { tried_count: 0, next_relay_count: relay_count, is_finished: false };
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
        };
        broadcast.send_attempts(context, groups, attested, false);
        broadcast
    }

    /// Returns whether the acknowledgement has ended the retries for its group.
    pub fn handle_acknowledgement(&mut self, groups: &Groups, relay: NodeId) -> bool {
        let Some(index) = groups.get_group_index(relay) else { return false };
        self.responsive.insert(relay);
        !std::mem::replace(&mut self.progress[index].is_finished, true)
    }

    /// Returns whether every group has acknowledged, or has been addressed directly.
    pub fn is_delivered(&self) -> bool {
        self.progress.iter().all(|progress| progress.is_finished)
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

    fn send_attempts(&mut self, context: &mut Context, groups: &Groups, attested: Option<&Bitmap>, is_stalled: bool) {
        let skipped = attested.map(|attested| Arc::new(attested.clone()));
        if let Some(attested) = attested {
            self.responsive.union_with(attested);
        }
        let mut message_count = 0;
        for (group, progress) in groups.groups.iter().zip(&mut self.progress) {
            let mut unanswered = group
                .members
                .iter()
                .filter(|&&node| attested.is_none_or(|attested| !attested.contains(node)))
                .peekable();
            if (progress.is_finished && !is_stalled) || unanswered.peek().is_none() {
                progress.is_finished = true;
                continue;
            }
            let is_direct = progress.tried_count + progress.next_relay_count >= group.members.len();
            let relays: SmallVec<[NodeId; RELAY_GROWTH_FACTOR]> = if is_direct {
                unanswered.copied().collect()
            } else {
                let first = matches!(self.announcement, Announcement::Proof(_)).then(|| group.get_proof_relay());
                let others = group.iter_relays(self.slot, &self.responsive).filter(|&relay| Some(relay) != first);
                let untried = first.into_iter().chain(others).filter(|&relay| !self.tried.contains(relay));
                // A retry spreads over the group, because the fastest members may all be down or faulty.
                let count_responsive = || untried.clone().filter(|&relay| self.responsive.contains(relay)).count();
                let step = if progress.tried_count == 0 { 1 } else { count_responsive() / progress.next_relay_count };
                // With unequal stakes most members may be faulty, so half of a retry goes to the largest ones.
                let mut largest = Vec::new();
                if progress.tried_count > 0 && context.config.stakes.is_some() {
                    largest.extend(untried.clone());
                    largest.sort_by_key(|&relay| Reverse(context.config.get_stake(relay)));
                    largest.truncate(progress.next_relay_count / 2);
                }
                let spread = untried.step_by(step.max(1)).filter(|relay| !largest.contains(relay));
                largest.iter().copied().chain(spread).take(progress.next_relay_count).collect()
            };
            message_count += relays.len();
            for relay in relays {
                let skipped = if is_direct { Some(groups.all_validators.clone()) } else { skipped.clone() };
                context.send(relay, Message::Relay { id: self.id, announcement: self.announcement.clone(), skipped });
                self.addressed.insert(relay);
                if !is_direct {
                    self.tried.insert(relay);
                }
            }
            progress.is_finished = is_direct;
            if !is_direct {
                progress.tried_count += progress.next_relay_count;
                progress.next_relay_count *= RELAY_GROWTH_FACTOR;
            }
        }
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
