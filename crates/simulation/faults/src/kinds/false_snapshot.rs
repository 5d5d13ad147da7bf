//! `false-snapshot`: the builder sends pages of another state. They are well-formed, and only their hash is wrong.

use super::prelude::*;
use slotsim_types::{Blob, Context, Input, Message, Output};

pub const DEFINITION: Definition = Definition::new(Scope::Builder, &[]).with_layer::<SnapshotForgery>();

#[derive(Debug)]
pub struct FalseSnapshot;

impl Fault for FalseSnapshot {
    fn resolve_keys(_: &Resolver) -> SettingResult<Self> {
        Ok(FalseSnapshot)
    }
}

#[derive(Default)]
struct SnapshotForgery;

impl Layer for SnapshotForgery {
    fn handle_input(&mut self, context: &mut Context, inner: &mut InnerNode, input: Input) {
        for mut output in inner.collect_outputs(context, input) {
            if let Output::Send { message: Message::Snapshot(page), .. } = &mut output
                && inner.faults.contains::<FalseSnapshot>()
            {
                let mut bytes = page.data.0.to_vec();
                bytes[0] ^= 1;
                page.data = Blob(bytes.into());
            }
            context.outputs.push(output);
        }
    }
}
