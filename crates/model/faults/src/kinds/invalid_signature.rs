//! `invalid-signature`: the validator's attestations and aggregates do not verify.

use super::prelude::*;
use slotsim_types::{BlsSignature, Context, Input, Message, Output, Statement};
use std::sync::Arc;

pub const DEFINITION: Definition = Definition::new(Scope::Validator, &[]).with_layer::<SignatureCorruption>();

#[derive(Debug)]
pub struct InvalidSignature;

impl Fault for InvalidSignature {
    fn resolve_keys(_: &Resolver) -> SettingResult<Self> {
        Ok(InvalidSignature)
    }
}

#[derive(Default, Saveable)]
struct SignatureCorruption;

impl Layer for SignatureCorruption {
    fn handle_input(&mut self, context: &mut Context, inner: &mut InnerNode, input: Input) {
        for mut output in inner.collect_outputs(context, input) {
            invalidate_signature(context, &mut output);
            context.outputs.push(output);
        }
    }
}

/// Replaces the signature of an attestation, or of a relay's aggregate.
fn invalidate_signature(context: &mut Context, output: &mut Output) {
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
