//! An origin's delivery of one announcement to every group, with retries through other relays.

use super::Groups;
use slotsim_types::{Announcement, Bitmap, BroadcastId, Context, Message, NodeId, Slot, Timer};
use std::sync::Arc;

/// Each attempt uses this many times the relays of the one before, so that the third covers a group of 36.
pub const RELAY_GROWTH_FACTOR: usize = 6;

#[derive(Clone, Copy)]
struct GroupProgress {
    tried_count: usize,
    next_relay_count: usize,
    is_finished: bool,
}

pub struct Broadcast {
    pub id: BroadcastId,
    pub announcement: Announcement,
    slot: Slot,
    /// Validators that recently signed or acknowledged something.
    responsive: Bitmap,
    progress: Vec<GroupProgress>,
    timeout_count: i64,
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
            timeout_count: 0,
            previous_attested_count: 0,
        };
        broadcast.send_attempts(context, groups, attested, false);
        broadcast
    }

    pub fn handle_acknowledgement(&mut self, groups: &Groups, relay: NodeId) {
        if let Some(index) = groups.get_group_index(relay) {
            self.progress[index].is_finished = true;
            self.responsive.insert(relay);
        }
    }

    /// Keeps the next attempt to a few relays per group. They find invalid signatures in parallel, whereas direct
    /// answers would leave the origin to verify every validator's.
    pub fn limit_relay_count(&mut self) {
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
            || (attested.is_none() && self.progress.iter().all(|progress| progress.is_finished))
        {
            return false;
        }
        // While answers keep arriving, the relays that acknowledged are probably only slow, and retries add load.
        let attested_count = attested.map_or(0, Bitmap::len);
        let has_progressed = std::mem::replace(&mut self.previous_attested_count, attested_count) < attested_count;
        let is_stalled = attested.is_some()
            && match self.announcement {
                // Votes have three times as long as prevotes, and follow the slot's largest burst of work.
                Announcement::PrevoteCertificate(_) => {
                    self.timeout_count >= 4
                        && self.timeout_count % 2 == 0
                        && (!has_progressed || self.timeout_count % 6 == 0)
                }
                _ => self.timeout_count >= 2 && (!has_progressed || self.timeout_count % 3 == 0),
            };
        self.send_attempts(context, groups, attested, is_stalled);
        true
    }

    fn send_attempts(&mut self, context: &mut Context, groups: &Groups, attested: Option<&Bitmap>, is_stalled: bool) {
        let skipped = attested.map(|attested| Arc::new(attested.clone()));
        if let Some(attested) = attested {
            self.responsive.union_with(attested);
        }
        for (group, progress) in groups.groups.iter().zip(&mut self.progress) {
            let mut unanswered = group
                .members
                .iter()
                .filter(|&&node| attested.is_none_or(|attested| !attested.contains(node)))
                .peekable();
            if (progress.is_finished && !is_stalled) || unanswered.peek().is_none() {
                continue;
            }
            let mut send = |relay, skipped| {
                context.send(relay, Message::Relay { id: self.id, announcement: self.announcement.clone(), skipped })
            };
            if progress.tried_count + progress.next_relay_count >= group.members.len() {
                unanswered.for_each(|&member| send(member, Some(groups.all_validators.clone())));
                progress.is_finished = true;
            } else {
                let first = matches!(self.announcement, Announcement::Proof(_)).then(|| group.get_proof_relay());
                let others = group.iter_relays(self.slot, &self.responsive).filter(|&relay| Some(relay) != first);
                let relays = first.into_iter().chain(others).skip(progress.tried_count);
                relays.take(progress.next_relay_count).for_each(|relay| send(relay, skipped.clone()));
                progress.tried_count += progress.next_relay_count;
                progress.next_relay_count *= RELAY_GROWTH_FACTOR;
                progress.is_finished = false;
            }
        }
        context.set_timer(context.now + context.config.timing.relay_timeout, Timer::Broadcast(self.id));
    }
}
