//! `vanish`: the builder never starts its prover, and may not send the payload either.

use super::prelude::*;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

const AFTER: Key<VanishPoint> = Key::new("after", "default `bid`.");

pub const DEFINITION: Definition = Definition::new(Scope::Builder, &[&AFTER]);

#[derive(Debug)]
pub struct Vanish {
    pub sends_payload: bool,
}

impl Fault for Vanish {
    fn resolve_keys(resolver: &Resolver) -> SettingResult<Self> {
        Ok(Vanish { sends_payload: resolver.get_value(&AFTER)? == Some(VanishPoint::Payload) })
    }
}

/// The last thing that a vanishing builder sends for its block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum VanishPoint {
    Bid,
    Payload,
}
