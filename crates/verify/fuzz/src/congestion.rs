//! The slots in which `whole` gossip has put a run outside the delay bound.
//!
//! That mode sends control messages behind whole payloads, as gossipsub does. Validators that forward a payload around
//! the deadline can therefore delay observations and the next block by any time, whatever the protocol does.

use crate::check::{Failure, reject_case};
use slotsim_results::{SlotRow, Summary};

/// Returns the slots in which, or just before which, a measured delay exceeds the bound. It returns none unless
/// validators forward whole payloads, because any other excess is caused by traffic that the protocol controls.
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
        let delays = [block_delay_ms, row.payload_delay_ms, row.proof_delay_ms, row.evidence_delay_ms];
        delays.into_iter().flatten().any(|delay| delay > summary.slots.delay_bound.bound_ms)
    };
    Ok(rows.iter().filter(exceeds_bound).flat_map(|row| [row.slot, row.slot + 1]).collect())
}
