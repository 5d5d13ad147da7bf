//! `bad-encoding`: the shards match the commitment, and are no codeword.

use super::prelude::*;
use slotsim_backend::MiscodingBackend;
use slotsim_types::{Context, Input};

pub const DEFINITION: Definition = Definition::new(Scope::Builder, &[]).with_layer::<Miscoder>();

#[derive(Debug)]
pub struct BadEncoding;

impl Fault for BadEncoding {
    fn resolve_keys(_: &Resolver) -> SettingResult<Self> {
        Ok(BadEncoding)
    }
}

/// Replaces the coder. The honest builder then bids with, publishes and serves the miscoded payload.
#[derive(Default)]
struct Miscoder;

impl Layer for Miscoder {
    fn handle_input(&mut self, context: &mut Context, inner: &mut InnerNode, input: Input) {
        let (schedule, node) = (inner.schedule, context.node);
        let is_miscoded = |slot| schedule.get_builder_faults(slot, node).contains::<BadEncoding>();
        let backend = &MiscodingBackend { inner: context.backend, is_miscoded };
        inner.handle_input(&mut Context { backend, outputs: context.outputs, ..*context }, input);
    }
}
