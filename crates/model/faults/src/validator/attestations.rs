//! `false-observation` and `invalid-signature`: rewrites of a validator's own attestations and of its aggregates.

use crate::forgery::{alter_digest, invert_view};
use slotsim_types::{
    Attestation, BlockRef, BlsSignature, Context, Event, Message, Output, Statement, StatementKind, View,
};
use std::sync::Arc;

pub fn sign_attestation(context: &mut Context, statement: Statement) -> Attestation {
    Attestation { statement, signature: context.sign_statement(&statement) }
}

/// Returns the false counterpart of an observation. The choice depends only on the slot, so that the statements of
/// all faulty validators aggregate.
fn create_false_statement(statement: Statement, genesis: BlockRef) -> Statement {
    match statement.slot.0 % 8 {
        _ if matches!(statement.kind, StatementKind::UncertifiedView(_)) => invert_view(statement),
        // O2: a block that does not exist, which the recipients try to fetch.
        3 => Statement { block: BlockRef { slot: statement.slot, id: alter_digest(&statement.block.id) }, ..statement },
        // R2: the lowest possible lock, for a recovering validator to adopt.
        7 => Statement { kind: StatementKind::Observation(View::Late), block: genesis, ..statement },
        // O3: a share of evidence for the wrong outcome.
        _ => invert_view(statement),
    }
}

/// Returns whether `statement` is an observation or an uncertified view, which faults treat alike.
pub fn is_observation(statement: &Statement) -> bool {
    statement.kind.get_view().is_some()
}

/// Replaces an observation, or the report of one, by a false observation with a valid signature.
pub fn falsify_observation(context: &mut Context, genesis: BlockRef, output: &mut Output) {
    match output {
        Output::Send { message: Message::Attestation(attestation), .. } if is_observation(&attestation.statement) => {
            *attestation = sign_attestation(context, create_false_statement(attestation.statement, genesis));
        }
        Output::Report(Event::Attested(statement)) if is_observation(statement) => {
            *statement = create_false_statement(*statement, genesis);
        }
        _ => {}
    }
}

/// Replaces the signature of an attestation, or of a relay's aggregate.
pub fn invalidate_signature(context: &mut Context, output: &mut Output) {
    let (statement, signature) = match output {
        Output::Send { message: Message::Attestation(attestation), .. } => {
            (attestation.statement, &mut attestation.signature)
        }
        Output::Send { message: Message::LateVote(_, attestation, prevote), .. } => {
            if let Some(prevote) = prevote {
                prevote.signature = create_invalid_signature(context, prevote.statement);
            }
            (attestation.statement, &mut attestation.signature)
        }
        Output::Send { message: Message::Aggregate(aggregate), .. } => {
            (aggregate.statement, &mut Arc::make_mut(aggregate).signature)
        }
        _ => return,
    };
    *signature = create_invalid_signature(context, statement);
}

fn create_invalid_signature(context: &mut Context, statement: Statement) -> BlsSignature {
    // Malformed bytes make combining fail. A signature of another statement combines, and makes the sum invalid.
    match (statement.slot + context.node.0.into()).0 % 4 {
        0 => BlsSignature([0xff; 48]),
        _ => context.sign_statement(&Statement { slot: statement.slot + 1, ..statement }),
    }
}
