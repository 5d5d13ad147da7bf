//! `false-observation`: the validator signs observations that contradict its view.

use super::prelude::*;
use crate::forgery::{alter_digest, invert_view, is_observation, sign_attestation};
use slotsim_types::{BlockRef, Context, Event, Input, Message, Output, Statement, StatementKind, View};

pub const DEFINITION: Definition = Definition::new(Scope::Validator, &[]).with_layer::<ObservationForgery>();

#[derive(Debug)]
pub struct FalseObservation;

impl Fault for FalseObservation {
    fn resolve_keys(_: &Resolver) -> SettingResult<Self> {
        Ok(FalseObservation)
    }
}

#[derive(Default, Saveable)]
struct ObservationForgery;

impl Layer for ObservationForgery {
    fn handle_input(&mut self, context: &mut Context, inner: &mut InnerNode, input: Input) {
        // The layer of `equivocate` requests the observation.
        let outputs = match inner.faults.contains::<super::Equivocate>() {
            true => inner.collect_outputs(context, input),
            false => inner.collect_outputs_with_observation(context, input),
        };
        for mut output in outputs {
            falsify_observation(context, inner.genesis, &mut output);
            context.outputs.push(output);
        }
    }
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

/// Replaces an observation, or the report of one, by a false observation with a valid signature.
fn falsify_observation(context: &mut Context, genesis: BlockRef, output: &mut Output) {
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
