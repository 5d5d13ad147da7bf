//! Judges a history. It holds the history in memory: about 0.5 MB for each slot with 1,000 clients.

mod payloads;
mod records;
mod report;
mod timing;
mod transfers;

use crate::{Entry, Genesis, Operation, Record, Request, Response};
use anyhow::{Context, Result, ensure};
pub use report::{Percentiles, Property, Report, Verdict};
use std::{collections::BTreeMap, ops::RangeInclusive};

#[derive(Clone, Debug, Default, clap::Args)]
pub struct CheckOptions {
    /// Also report latencies from this slot until the next such one, or until the final audit. It may be repeated.
    #[arg(long = "phase-start", value_name = "SLOT")]
    pub phase_starts: Vec<u64>,
    /// Slots outside the fault model of availability, such as 10-20,31-35: a partition, or more than a third down.
    /// Only a request that overlaps them may fail to retrieve a proven payload. Wrong bytes are never excused.
    #[arg(long, value_delimiter = ',', value_parser = parse_slot_range)]
    pub impaired_slots: Vec<RangeInclusive<u64>>,
}

fn parse_slot_range(text: &str) -> Result<RangeInclusive<u64>> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    Ok(first.parse()?..=last.parse()?)
}

/// The indices that several checks share.
struct History<'a> {
    entries: &'a [Entry],
    genesis: &'a Genesis,
    /// The first record of each slot that any client received.
    chain: BTreeMap<u64, &'a Record>,
    /// The final audit of the last session. That of an earlier session does not cover what was recorded after it.
    final_audit: Option<(u64, &'a [Entry])>,
    clock: timing::SlotClock,
}

fn iter_operations(entries: &[Entry]) -> impl Iterator<Item = &Operation> {
    entries.iter().filter_map(|entry| if let Entry::Operation(operation) = entry { Some(operation) } else { None })
}

fn iter_sessions(entries: &[Entry]) -> impl DoubleEndedIterator<Item = &[Entry]> {
    entries.split(|entry| matches!(entry, Entry::Session { .. }))
}

/// Returns the slot of the final audit of `session`, and the session's entries since the start of that audit.
fn find_final_audit(session: &[Entry]) -> Option<(u64, &[Entry])> {
    session.iter().enumerate().rev().find_map(|(index, entry)| match entry {
        Entry::FinalAudit { slot } => Some((*slot, &session[index..])),
        _ => None,
    })
}

impl Operation {
    fn get_records(&self) -> &[Record] {
        if let Response::Records(records) = &self.response { records } else { &[] }
    }

    fn get_error_code(&self) -> Option<&str> {
        if let Response::Error { code, .. } = &self.response { Some(code) } else { None }
    }

    fn describe(&self) -> String {
        format!("node {} answered {:?} of client {} with {:?}", self.node, self.request, self.client, self.response)
    }
}

/// Fails only if `entries` are not the history of one chain.
pub fn check_history(entries: &[Entry], options: &CheckOptions) -> Result<Report> {
    let mut geneses = entries
        .iter()
        .filter_map(|entry| if let Entry::Session { genesis, .. } = entry { Some(genesis) } else { None });
    let genesis = geneses.next_back().context("the history has no session")?;
    ensure!(geneses.all(|other| other.chain_id == genesis.chain_id), "the history has sessions of different chains");
    let mut chain = BTreeMap::new();
    for record in iter_operations(entries).flat_map(Operation::get_records) {
        chain.entry(record.slot).or_insert(record);
    }
    let final_audit = iter_sessions(entries).next_back().and_then(find_final_audit);
    let history =
        History { entries, genesis, chain, final_audit, clock: timing::SlotClock::estimate(entries, genesis) };
    let mut report = Report::default();
    records::check_agreement(&history, report.get_verdict_mut(Property::Agreement));
    payloads::check_validity(&history, report.get_verdict_mut(Property::Validity));
    if !genesis.has_only_records {
        payloads::check_availability(&history, options, report.get_verdict_mut(Property::Availability));
        transfers::check_transfers(&history, report.get_verdict_mut(Property::Transfers));
    }
    records::check_order(&history, report.get_verdict_mut(Property::Order));
    records::check_time_order(&history, report.get_verdict_mut(Property::Order));
    records::check_recovery(&history, report.get_verdict_mut(Property::Recovery));
    check_responses(&history, report.get_verdict_mut(Property::Responses));
    timing::measure_history(&history, &options.phase_starts, &mut report);
    Ok(report)
}

/// Every body parses, and every error is one that `docs/reference/api.md` gives for its request.
fn check_responses(history: &History, verdict: &mut Verdict) {
    for operation in iter_operations(history.entries) {
        let is_expected = match (&operation.request, &operation.response) {
            (Request::Malformed { expected_statuses, .. }, Response::Error { status, code, .. }) => {
                // A node at its connection limit does not parse the request. An event stream then has status 200.
                expected_statuses.contains(status) || (code == "overloaded" && [200, 503].contains(status))
            }
            (Request::Payload { .. }, Response::Error { status, code, .. }) if history.genesis.has_only_records => {
                [(501, "sequential_run_required"), (503, "overloaded")].contains(&(*status, code))
            }
            (_, Response::Error { status, code, .. }) => [404, 409, 410, 429, 503].contains(status) && !code.is_empty(),
            (_, response) => !matches!(response, Response::Invalid(_)),
        };
        verdict.require(is_expected, || operation.describe());
    }
}
