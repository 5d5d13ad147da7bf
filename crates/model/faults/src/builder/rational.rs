//! The `rational` strategy: the builder holds its proof until its decision, and releases it only if that pays.

use crate::{BuilderFaults, Withholding};
use slotsim_types::ProofOption;
use slotsim_values::selection::NodeSet;

/// Adds the withholding that carries out `option` to the `faults` of its block.
pub fn apply_option(faults: &mut BuilderFaults, option: ProofOption) {
    let release_at = (!option.is_exercised).then_some(option.decision_time);
    faults.withhold_proof = Some(Withholding { release_at, recipients: NodeSet::default() });
}
