//! The slots that a Byzantine candidate has taken under S3. See `journal/bugs/tests/fuzz-byzantine-candidate-takes-slot.md`.

use crate::check::{Failure, reject_case};
use crate::requirement::Requirement;
use slotsim_results::{Reason, SlotRow};
use slotsim_scenario::{Overrides, Scenario};
use slotsim_spec::ProposerRules;
use slotsim_types::{Bitmap, BlockRef, Digest, Event, NodeId, Slot, StatementKind};
use slotsim_virtual::{RunOptions, run_in_memory};
use std::collections::BTreeMap;

/// Returns `rows` with the first candidate as the proposer of each such slot.
///
/// A row names the proposer on the final chain. While a coalition withholds the previous block or its certificate, that
/// slot appears empty, and honest validators must prevote a block of the first candidate instead.
pub fn assign_takeovers(text: &str, requirement: &Requirement, rows: &[SlotRow]) -> Result<Vec<SlotRow>, Failure> {
    let mut assigned_rows = rows.to_vec();
    for (previous, row) in rows.iter().zip(assigned_rows.iter_mut().skip(1)) {
        let is_withheld = requirement.excluded.contains(&previous.proposer)
            && previous.fault.split('+').any(|kind| matches!(kind, "withhold-block" | "withhold-certificate"));
        if is_withheld && matches!(row.reason, Reason::Orphaned | Reason::PrevotesLate) {
            let scenario =
                Scenario::parse("case", text, &Overrides::default(), &slotsim_core::voting::list_rule_names());
            let scenario = scenario.map_err(reject_case)?;
            let candidate = scenario.create_config(Digest::default()).get_scheduled_proposer(Slot(row.slot));
            // `excluded` also has honest validators that are down.
            if requirement.excluded.contains(&candidate.0)
                && scenario.get_fault_schedule().is_byzantine_validator(candidate)
                && find_leading_signer(&scenario, Slot(row.slot))? == Some(candidate)
            {
                row.proposer = candidate.0;
            }
        }
    }
    Ok(assigned_rows)
}

/// Returns the signer of the block of `slot` whose prevoters have the most stake. No row names it, so `scenario` runs again.
fn find_leading_signer(scenario: &Scenario, slot: Slot) -> Result<Option<NodeId>, Failure> {
    let (mut signers, mut prevoters) = (BTreeMap::new(), BTreeMap::<BlockRef, Bitmap>::new());
    let mut observer = |node, _, event: &Event| match event {
        Event::Proposed(block) if block.slot == slot => _ = signers.insert(block.get_ref(), node),
        Event::Attested(statement) if (statement.kind, statement.slot) == (StatementKind::Prevote, slot) => {
            _ = prevoters.entry(statement.block).or_default().insert(node)
        }
        _ => {}
    };
    let options = RunOptions { observer: Some(&mut observer), ..RunOptions::default() };
    run_in_memory(scenario, options).map_err(reject_case)?;
    let config = scenario.create_config(Digest::default());
    let leading_block = prevoters.iter().max_by_key(|(_, validators)| config.sum_stake(validators));
    Ok(leading_block.and_then(|(block, _)| signers.get(block).copied()))
}
