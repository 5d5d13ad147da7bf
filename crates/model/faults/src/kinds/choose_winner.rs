//! `choose-winner`: a builder of the coalition outbids all others, and its proposers ignore every other bid.

use super::prelude::*;
use slotsim_types::{Context, Input, Message};

const WHEN: Key<Trigger> = Key::new("when", "the slots that the coalition wins. Default: `always`.");

pub const DEFINITION: Definition = Definition::new(Scope::Coalition, &[&WHEN]).with_layer::<BidFilter>();

#[derive(Debug)]
pub struct ChooseWinner(pub Coalition);

impl Fault for ChooseWinner {
    fn resolve_keys(resolver: &Resolver) -> SettingResult<Self> {
        resolver.require_builders()?;
        resolver.select_coalition(resolver.get_value(&WHEN)?.unwrap_or(Trigger::Always)).map(ChooseWinner)
    }

    fn get_coalition(&self) -> Option<&Coalition> {
        Some(&self.0)
    }

    fn outbids_others(&self) -> bool {
        true
    }
}

#[derive(Default, Saveable)]
struct BidFilter;

impl Layer for BidFilter {
    fn handle_input(&mut self, context: &mut Context, inner: &mut InnerNode, input: Input) {
        let plan = inner.plan;
        if let Input::Message { from, message: Message::Bid(bid), .. } = &input
            && plan
                .find_attack::<ChooseWinner>(context, bid.header.slot)
                .is_some_and(|attack| !attack.0.contains(*from))
        {
            return;
        }
        inner.handle_input(context, input);
    }
}
