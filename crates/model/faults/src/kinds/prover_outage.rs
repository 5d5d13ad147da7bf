//! `prover-outage`: some of the builder's proof systems give no proof.

use super::prelude::*;
use slotsim_types::ProofSystemMask;
use slotsim_values::error::find_name;

const SYSTEMS: Key<Vec<String>> =
    Key::new("systems", "the names of the proof systems that fail together. Default: all.");

pub const DEFINITION: Definition = Definition::new(Scope::Builder, &[&SYSTEMS]);

#[derive(Debug)]
pub struct ProverOutage {
    systems: ProofSystemMask,
}

impl Fault for ProverOutage {
    fn resolve_keys(resolver: &Resolver) -> SettingResult<Self> {
        let Some(names) = resolver.get_value(&SYSTEMS)? else {
            return Ok(ProverOutage { systems: ProofSystemMask::MAX });
        };
        let Some(proofs) = resolver.config.proof_systems.as_ref().filter(|_| !names.is_empty()) else {
            return Err(SettingError::new(SYSTEMS.name, "expected one or more names from `[[prover.systems]]`"));
        };
        let known_names = Vec::from_iter(proofs.systems.iter().map(|system| system.name.as_str()));
        let add_system =
            |mask, name: &String| Ok(mask | 1 << find_name(SYSTEMS.name, "proof system", name, &known_names)?);
        Ok(ProverOutage { systems: names.iter().try_fold(0, add_system)? })
    }

    fn change_block(&self, faults: &mut BuilderFaults, _: Slot) {
        faults.failed_systems |= self.systems;
    }
}
