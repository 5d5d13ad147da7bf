//! The lost slots in which `whole` gossip puts a run outside the delay bound without any attack.
//!
//! That mode sends control messages behind whole payloads, as gossipsub does. A6 keeps a builder from using that against
//! its successor, so a delay that only the attacked run has is no excuse.

use crate::check::{Failure, reject_case, run_scenario};
use crate::honest_blocks::remove_attacks;
use slotsim_results::{SlotRow, Summary};

/// Returns the slots whose block or evidence exceeds the bound, and does so in the run without attacks too. It returns
/// none unless validators forward whole payloads, because any other excess is caused by traffic that the protocol controls.
pub fn list_congested_slots(text: &str, summary: &Summary, rows: &[SlotRow]) -> Result<Vec<u64>, Failure> {
    let scenario: toml::Table = text.parse().map_err(reject_case)?;
    let get_setting = |section: &str, key: &str| scenario.get(section)?.get(key)?.as_str();
    if get_setting("network", "gossip") != Some("whole") || get_setting("protocol", "availability") == Some("sampling")
    {
        return Ok(Vec::new());
    }
    let exceeds_bound = |row: &&SlotRow| {
        // A4: a proposer waits until half of the prevote deadline at most. Its block then has two of the bound's three hops.
        let block_delay_ms = row.block_p99_ms.map(|time| (time - summary.prevote_deadline_ms / 2.0) * 3.0 / 2.0);
        let delays = [block_delay_ms, row.evidence_delay_ms];
        delays.into_iter().flatten().any(|delay| delay > summary.slots.delay_bound.bound_ms)
    };
    let mut slots: Vec<_> = rows.iter().filter(exceeds_bound).map(|row| row.slot).collect();
    if !slots.is_empty() {
        let (_, control) = run_scenario(&remove_attacks(text)?)?;
        slots.retain(|&slot| control.rows.iter().filter(exceeds_bound).any(|row| row.slot == slot));
    }
    Ok(slots)
}
