//! The `rational` strategy: the builder holds its proof until its decision, and releases it only if that pays.

use super::Withholding;
use crate::{ActiveFaults, kinds::WithholdProof};
use slotsim_types::ProofOption;
use slotsim_values::selection::NodeSet;
use std::sync::Arc;

/// Adds the withholding that carries out `option` to the `faults` of its block.
pub fn apply_option(faults: &mut ActiveFaults, option: ProofOption) {
    let release_at = (!option.is_exercised).then_some(option.decision_time);
    faults.0.push(Arc::new(WithholdProof(Withholding { release_at, recipients: NodeSet::default() })));
}
