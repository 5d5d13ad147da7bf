//! V8: sends a validator's late vote, and repeats it when the proposer solicits a prevote or a vote.

use super::LateVote;
use crate::round::Round;
use slotsim_state::Saveable;
use slotsim_types::{Context, Expiry, Message, NodeTime, Statement};

#[derive(Saveable)]
struct SentVote {
    vote: LateVote,
    message: Message,
    sent_at: NodeTime,
}

#[derive(Default, Saveable)]
pub struct LateVoteSender {
    latest_vote: Option<Box<SentVote>>,
}

impl LateVoteSender {
    /// The decisions for `vote` and its prevote must be durable.
    pub fn send_vote(&mut self, context: &mut Context, vote: LateVote) {
        let message = vote.create_message(context);
        context.send(vote.proposer, message.clone());
        self.latest_vote = Some(Box::new(SentVote { vote, message, sent_at: context.now }));
    }

    /// One retry of the proposer arrives through many relays, so this sends at most one copy per `relay_timeout`.
    pub fn handle_solicitation(&mut self, context: &mut Context, round: Round) {
        if let Some(sent) = &mut self.latest_vote
            && sent.vote.slot == round.slot
            && !round.phase.is_at_deadline()
            && context.has_timed_out(sent.sent_at, context.config.timing.relay_timeout)
        {
            sent.sent_at = context.now;
            context.send(sent.vote.proposer, sent.message.clone());
        }
    }

    /// Returns whether `statement` is a prevote that has left with the latest vote.
    pub fn has_sent_prevote(&self, statement: Statement) -> bool {
        self.latest_vote.as_ref().is_some_and(|sent| sent.vote.prevote == Some(statement))
    }

    pub fn expire_history(&mut self, expiry: Expiry) {
        self.latest_vote.take_if(|sent| expiry.covers_slot(sent.vote.slot));
    }
}
