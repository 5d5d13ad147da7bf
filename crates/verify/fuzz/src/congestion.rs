//! The lost slots in which `whole` gossip puts a run outside the delay bound without any attack.
//!
//! That mode sends control messages behind whole payloads, as gossipsub does. A6 keeps a builder from using that against
//! its successor, so a delay that only the attacked run has is no excuse.

use crate::control_run::ControlRun;
use crate::failure::Failure;
use slotsim_results::{SlotRow, Summary};
use slotsim_scenario::settings::{AvailabilityMode, GossipName, Settings};

/// Returns whether the block or the evidence of `row` exceeds the bound, and does so in `control_run` too.
pub fn is_slot_congested(
    settings: &Settings,
    summary: &Summary,
    row: &SlotRow,
    control_run: &mut ControlRun,
) -> Result<bool, Failure> {
    let exceeds_bound = |row: &SlotRow| {
        // A4: a proposer waits until half of the prevote deadline at most. Its block then has two of the bound's three hops.
        let block_delay_ms = row.block_p99_ms.map(|time| (time - summary.prevote_deadline_ms / 2.0) * 3.0 / 2.0);
        [block_delay_ms, row.evidence_delay_ms]
            .into_iter()
            .flatten()
            .any(|delay| delay > summary.slots.delay_bound.bound_ms)
    };
    Ok(settings.network.gossip == GossipName::Whole
        && settings.protocol.availability == AvailabilityMode::Full
        && exceeds_bound(row)
        && control_run.find_row(row.slot)?.is_some_and(exceeds_bound))
}
