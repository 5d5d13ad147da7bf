//! `bad-encoding`: the shards match the commitment, and are no codeword.

use super::prelude::*;

pub const DEFINITION: Definition = Definition::new(Scope::Builder, &[]);

#[derive(Debug)]
pub struct BadEncoding;

impl Fault for BadEncoding {
    fn resolve_keys(_: &Resolver) -> SettingResult<Self> {
        Ok(BadEncoding)
    }

    fn change_block(&self, faults: &mut BuilderFaults, _: Slot) {
        faults.bad_encoding = true;
    }
}
