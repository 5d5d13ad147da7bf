//! The explanation of a slot as text for a terminal.

use crate::timeline::{Step, Timeline};
use serde_json::json;
use slotsim_results::{SlotRow, Summary};
use slotsim_sweep::align_columns;
use slotsim_types::{Config, MILLISECOND};

pub fn format_outcome(row: &SlotRow) -> String {
    format!("{} ({})", json!(row.outcome).as_str().unwrap_or_default(), row.reason)
}

pub fn format_row(config: &Config, row: &SlotRow, successor_slot: Option<u64>, summary: Option<&Summary>) -> String {
    let mut lines = Vec::new();
    let mut add_line = |name: &str, text: String| lines.push(vec![name.into(), text]);
    add_line("faults", if row.fault.is_empty() { "none".into() } else { row.fault.replace('+', ", ") });
    if row.option_exercised == Some(true) {
        add_line("strategy", "the rational builder withheld its proof, because the block had become a loss".into());
    }
    if row.is_marked() {
        add_line("marked by", row.unplanned_failure.replace('+', ", "));
    }
    add_line("proposer", format!("validator {}{}", row.proposer, if row.proposer_down { ", down" } else { "" }));
    let [prevote_deadline, observation_deadline] = [config.timing.prevote_deadline, config.timing.observation_deadline]
        .map(|time| time as f64 / MILLISECOND as f64);
    let describe_payload_deadline = |time| format!("payload at {} ms, ", time as f64 / MILLISECOND as f64);
    let payload_deadline = config.timing.payload_deadline.map(describe_payload_deadline).unwrap_or_default();
    add_line(
        "deadlines",
        format!("prevote at {prevote_deadline} ms, {payload_deadline}observation at {observation_deadline} ms"),
    );
    if let Some((id, builder)) = row.block_id.zip(row.builder).or(row.victim_block_id.zip(row.victim_builder)) {
        let contents = row
            .payload_bytes
            .zip(row.proving_cost_ms)
            .map(|(bytes, cost)| format!(", {bytes} bytes, proving cost {cost:.1} ms"));
        add_line("block", format!("{:.8} of builder {builder}{}", id.to_string(), contents.unwrap_or_default()));
        add_line(
            "payload",
            format_delivery(
                row.payload_release_ms,
                row.payload_received_count,
                [row.payload_p50_ms, row.payload_p99_ms],
            ),
        );
        let proof_delivery = match (row.proof_release_ms, row.proof_received_count) {
            (Some(time), 0) => format!("released at {time:.1} ms; no validator obtained a valid proof"),
            (time, count) => format_delivery(time, count, [row.proof_p50_ms, row.proof_p99_ms]),
        };
        let (threshold, system_count) = (config.get_proof_threshold(), config.get_proof_system_count());
        let scope = (threshold > 1)
            .then(|| format!("; it counts once it covers {threshold} of the {system_count} proof systems"));
        add_line("proof", proof_delivery + &scope.unwrap_or_default());
        let SlotRow { timely_count, prevote_count, vote_count, .. } = row;
        let quorum = match row.timely_stake_percent {
            Some(percent) => format!("those hold {percent}% of the stake, and a quorum is two thirds of it"),
            None => format!("a quorum is {} of {}", config.get_quorum(), config.validator_count),
        };
        add_line(
            "validators",
            format!("{prevote_count} prevoted, {vote_count} voted, {timely_count} were timely; {quorum}"),
        );
        if let Some(committee) = slotsim_report::find_committee(config) {
            add_line(
                "committee",
                format!("{} timely seats of {} make a block proven", committee.threshold, committee.size),
            );
        }
    }
    if let Some(slot) = successor_slot {
        add_line("successor", format!("the block of slot {slot} carries this outcome"));
    }
    add_line("saved", row.saved_in_slot.map_or("never".into(), |slot| format!("during slot {slot}")));
    for (promise, result) in summary.iter().flat_map(|summary| summary.promises.iter()) {
        for finding in result.violations.iter().filter(|finding| finding.slot == row.slot) {
            add_line("VIOLATED", format!("{promise}: {}", finding.message));
        }
    }
    format!(
        "Slot {}: {}\n{}\n\n{}",
        row.slot,
        format_outcome(row),
        slotsim_report::describe_reason(config, row),
        align_columns(&lines)
    )
}

fn format_delivery(release_ms: Option<f64>, validator_count: u64, [p50, p99]: [Option<f64>; 2]) -> String {
    let release = release_ms.map_or(String::new(), |time| format!("released at {time:.1} ms, "));
    let median = p50.map_or(String::new(), |time| format!(": half by {time:.1} ms"));
    let tail = p99.map_or(String::new(), |time| format!(", 99% by {time:.1} ms"));
    format!("{release}reached {validator_count} validators{median}{tail}")
}

pub fn format_timeline(slot: u64, timeline: &Timeline, note: &str) -> String {
    let format_time = |time: Option<f64>| time.map_or(format!("{:>8}", "-"), |time| format!("{time:8.1}"));
    let list_cells = |step: &Step, times: &[Option<f64>]| -> Vec<String> {
        let slot = step.slot.map_or(String::new(), |slot| slot.to_string());
        times
            .iter()
            .copied()
            .map(format_time)
            .chain([slot, step.subject.clone(), step.from.clone(), step.to.clone()])
            .collect()
    };
    let create_header = |names: &[&str]| vec![names.iter().map(|&name| String::from(name)).collect::<Vec<_>>()];
    let mut lines =
        create_header(&["   start", "  median", "     end", "slot", "message or event", "from", "to", "count"]);
    for step in &timeline.steps {
        let loss =
            if step.unreceived_count > 0 { format!(", {} not received", step.unreceived_count) } else { String::new() };
        lines.push(
            [list_cells(step, &[step.start_ms, step.median_ms, step.end_ms]), vec![format!("{}{loss}", step.count)]]
                .concat(),
        );
    }
    let heading = format!("Timeline, in ms of true time from the start of slot {slot}. {note}");
    let mut text = format!("\n{}\n{}", heading.trim_end(), align_columns(&lines));
    for listing in &timeline.listings {
        let mut lines = create_header(&["    sent", "received", "slot", "message or event", "from", "to"]);
        lines.extend(listing.steps.iter().map(|step| list_cells(step, &[step.start_ms, step.end_ms])));
        text += &format!("\n{}\n{}", listing.title, align_columns(&lines));
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delivery_has_every_known_percentile() {
        for (percentiles, expected) in [
            ([None, None], "reached 6 validators"),
            ([Some(13.0), None], "reached 6 validators: half by 13.0 ms"),
            ([Some(13.0), Some(20.0)], "reached 6 validators: half by 13.0 ms, 99% by 20.0 ms"),
        ] {
            assert_eq!(format_delivery(None, 6, percentiles), expected);
        }
    }
}
