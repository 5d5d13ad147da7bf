//! The keys that `withhold-payload` and `withhold-proof` share.

use crate::key::{AnyKey, Key};
use crate::schedule::Resolver;
use slotsim_types::{Config, Nanos};
use slotsim_values::error::SettingResult;
use slotsim_values::selection::{NodeSet, Recipients};
use slotsim_values::units::{Share, SlotTime};

const RELEASE_AT: Key<SlotTime> =
    Key::new("release_at", "when the rest get it, from the start of the slot. Default: never.");
const RECIPIENTS: Key<Recipients> = Key::new("recipients", "the validators that get it on schedule. Default: none.");

/// A payload or proof that only some validators get on schedule.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Withholding {
    /// When the other nodes get it, as an offset from the start of the slot; `None` for never.
    pub release_at: Option<Nanos>,
    /// The validators that get it on schedule. It may be empty.
    pub recipients: NodeSet,
}

impl Withholding {
    pub(crate) const KEYS: &[&dyn AnyKey] = &[&RELEASE_AT, &RECIPIENTS];

    pub(crate) fn resolve_keys(resolver: &Resolver) -> SettingResult<Withholding> {
        Ok(Withholding {
            release_at: resolver.resolve_optional_delay(&RELEASE_AT)?,
            recipients: resolver.select_recipients(&RECIPIENTS, Share::ZERO)?,
        })
    }

    /// Returns `None` for a release before the deadline, which asks for no particular count.
    pub(crate) fn count_timely_recipients(&self, config: &Config) -> Option<usize> {
        self.release_at.is_none_or(|time| time >= config.timing.observation_deadline).then_some(self.recipients.len())
    }
}
