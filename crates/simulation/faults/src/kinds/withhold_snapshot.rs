//! `withhold-snapshot`: the builder sends its state only to some nodes.

use super::prelude::*;
use slotsim_types::{Context, Input, Message, Output};

const RECIPIENTS: Key<Recipients> = Key::new("recipients", "the validators that still get snapshots. Default: none.");

pub const DEFINITION: Definition = Definition::new(Scope::Builder, &[&RECIPIENTS]).with_layer::<SnapshotFilter>();

#[derive(Debug)]
pub struct WithholdSnapshot {
    recipients: NodeSet,
}

impl Fault for WithholdSnapshot {
    fn resolve_keys(resolver: &Resolver) -> SettingResult<Self> {
        Ok(WithholdSnapshot { recipients: resolver.select_recipients(&RECIPIENTS, Share::ZERO)? })
    }
}

#[derive(Default)]
struct SnapshotFilter;

impl Layer for SnapshotFilter {
    fn handle_input(&mut self, context: &mut Context, inner: &mut InnerNode, input: Input) {
        let Some(WithholdSnapshot { recipients }) = inner.faults.find() else {
            return inner.handle_input(context, input);
        };
        for output in inner.collect_outputs(context, input) {
            if !matches!(&output, Output::Send { to, message: Message::Snapshot(_) } if !recipients.contains(*to)) {
                context.outputs.push(output);
            }
        }
    }
}
