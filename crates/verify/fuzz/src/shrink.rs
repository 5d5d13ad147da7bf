//! Reduces a failing case to one from which no single step removes anything without losing the failure.
//!
//! Every step keeps a drawn case inside the fault model and the delay bound, so the result passes once the bug is fixed.
//! Node counts, deadlines and the workload are therefore left as they are.

use crate::check::{Failure, reject_case};
use crate::requirement::Requirement;
use slotsim_results::Summary;
use std::fmt;
use toml::{Table, Value};

/// Groups of settings whose defaults the generator also draws, whatever the other settings are.
const OPTIONAL_SETTINGS: [(&str, &[&str]); 17] = [
    ("builders", &["win_shares"]),
    ("protocol", &["proposer_selection"]),
    ("protocol", &["availability", "sample_count"]),
    ("protocol", &["observations"]),
    ("protocol", &["relay_count"]),
    ("protocol", &["coding_rate", "custody_count"]),
    ("protocol", &["custody_retention_slots"]),
    ("prover", &["proof_wire_size"]),
    ("protocol", &["noop_target"]),
    ("timing", &["payload_deadline"]),
    ("network", &["profile"]),
    ("network", &["transport"]),
    ("network", &["congestion_control"]),
    ("network", &["time_scale"]),
    ("network", &["gossip"]),
    ("network", &["mesh"]),
    ("virtual", &["real_backend"]),
];

const OPTIONAL_FAULT_KEYS: [&[&str]; 4] = [&["every", "until"], &["offset"], &["one_way"], &["disk"]];

/// Returns a minimal case that fails `check_case` in the same way as the case in `text`, or `None` if that passes.
pub fn shrink_case(
    text: &str,
    check_case: impl Fn(&str) -> Result<Summary, Failure>,
) -> Result<Option<String>, Failure> {
    let failure = match check_case(text) {
        Ok(_) => return Ok(None),
        Err(failure @ Failure::InvalidCase(_)) => return Err(failure),
        Err(failure) => failure,
    };
    let fails_alike = |case: &Case| check_case(&case.to_string()).is_err_and(|other| is_same_check(&failure, &other));
    let mut case = Case::parse(text)?;
    while let Some(smaller) = case.iter_reductions().find(fails_alike) {
        case = smaller;
    }
    Ok(Some(case.to_string()))
}

fn is_same_check(first: &Failure, second: &Failure) -> bool {
    match (first, second) {
        (Failure::Violation { promise: first, .. }, Failure::Violation { promise: second, .. }) => first == second,
        (Failure::Variant { cause: first, .. }, Failure::Variant { cause: second, .. }) => is_same_check(first, second),
        _ => std::mem::discriminant(first) == std::mem::discriminant(second),
    }
}

#[derive(Clone, PartialEq)]
struct Case {
    requirements: Vec<Requirement>,
    settings: Table,
    faults: Vec<Table>,
}

impl Case {
    fn parse(text: &str) -> Result<Case, Failure> {
        let mut settings: Table = text.parse().map_err(reject_case)?;
        let faults = settings.remove("faults").map_or(Ok(Vec::new()), Value::try_into).map_err(reject_case)?;
        Ok(Case { requirements: Requirement::parse_comments(text).map_err(reject_case)?, settings, faults })
    }

    /// Iterates over the cases that are one step smaller, those that save the most first.
    fn iter_reductions(&self) -> impl Iterator<Item = Case> + use<> {
        let mut cases = Vec::new();
        let mut add_reduction = |reduce: &dyn Fn(&mut Case)| {
            let mut case = self.clone();
            reduce(&mut case);
            if case != *self && !cases.contains(&case) {
                cases.push(case);
            }
        };
        let fault_count = self.faults.len();
        for length in (0..usize::BITS).map(|shift| fault_count >> shift).take_while(|&length| length > 0) {
            for start in (0..fault_count).step_by(length) {
                add_reduction(&|case| drop(case.faults.drain(start..fault_count.min(start + length))));
            }
        }
        // Only at the end of an interval without faults must every node have recovered.
        for requirement in self.requirements.iter().filter(|it| it.excluded.is_empty() && !it.has_faulty_builders) {
            add_reduction(&|case| case.truncate_run(requirement.last_slot));
        }
        // The last requirement ends the run.
        for index in 0..self.requirements.len().saturating_sub(1) {
            add_reduction(&|case| drop(case.requirements.remove(index)));
        }
        for (section, keys) in OPTIONAL_SETTINGS {
            add_reduction(&|case| {
                if let Some(Value::Table(table)) = case.settings.get_mut(section) {
                    remove_keys(table, keys);
                }
            });
        }
        for index in 0..fault_count {
            for keys in OPTIONAL_FAULT_KEYS {
                add_reduction(&|case| remove_keys(&mut case.faults[index], keys));
            }
            add_reduction(&|case| _ = halve_slot_range(&mut case.faults[index]));
        }
        cases.into_iter()
    }

    fn truncate_run(&mut self, last_slot: u64) {
        self.settings.insert("slots".into(), Value::Integer(last_slot as i64));
        self.requirements.retain(|requirement| requirement.last_slot <= last_slot);
    }
}

fn remove_keys(table: &mut Table, keys: &[&str]) {
    table.retain(|key, _| !keys.contains(&key));
}

/// Keeps the first half, because a fault that started later could fall in an interval that requires progress.
fn halve_slot_range(fault: &mut Table) -> Option<()> {
    let slots = fault.get_mut("slots")?;
    let (first_slot, last_slot) = slots.as_str()?.split_once('-')?;
    let (first_slot, last_slot): (u64, u64) = (first_slot.parse().ok()?, last_slot.parse().ok()?);
    *slots = format!("{first_slot}-{}", first_slot.midpoint(last_slot)).into();
    Some(())
}

/// Writes each section and each fault on one line.
impl fmt::Display for Case {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.requirements.iter().try_for_each(|requirement| formatter.write_str(&requirement.format_comment()))?;
        for (key, value) in self.settings.iter().filter(|(_, value)| !value.as_table().is_some_and(Table::is_empty)) {
            writeln!(formatter, "{key} = {value}")?;
        }
        writeln!(formatter, "faults = [")?;
        self.faults.iter().try_for_each(|fault| writeln!(formatter, "    {},", Value::Table(fault.clone())))?;
        writeln!(formatter, "]")
    }
}
