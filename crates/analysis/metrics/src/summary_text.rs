//! The human-readable form of a summary.

use crate::{failure_log::UnplannedFailure, slot_statistics::BuilderResult, stalls::Stall, summary::Summary};
use slotsim_checker::{PromiseResult, PromiseStatus, SlotSet};
use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

const MAX_PRINTED_STALL_COUNT: usize = 4;
const MAX_PRINTED_FAILURE_COUNT: usize = 10;
const PROTOCOL_TIME_NOTE: &str =
    "times not marked as wall time are protocol time: results of the model, not the simulator's speed";

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let promises = self.promises.iter().map(|(name, promise)| (name, describe_promise(promise)));
        for (label, text) in promises.chain(self.list_figures()) {
            writeln!(formatter, "{label:<14}{text}")?;
        }
        write!(formatter, "{:<14}{}", "result", self.describe_result())
    }
}

impl Summary {
    /// Live runs up to version 0.2.0 record no `clock`, and ran on the wall clock.
    fn has_protocol_times(&self) -> bool {
        self.clock.as_ref().map_or_else(|| self.modelled.iter().any(|part| part == "time"), |clock| clock != "wall")
    }

    fn list_figures(&self) -> Vec<(&'static str, String)> {
        let (slots, outcomes) = (&self.slots, &self.slots.outcomes);
        let mut counts = format!("{} proven, {} no-op, {} empty", outcomes.proven, outcomes.noop, outcomes.empty);
        if outcomes.unsaved > 0 {
            counts += &format!(", {} not run or not saved", outcomes.unsaved);
        }
        let mut lines = vec![("slots", format!("{counts} of {}", self.slot_count))];
        if let (count @ 1.., outcomes) = (slots.warmup_slots, slots.warmup_outcomes) {
            let counts = format!("{} proven, {} no-op, {} empty", outcomes.proven, outcomes.noop, outcomes.empty);
            lines
                .push(("warm-up", format!("slots 1-{count}: {counts}; reasons, rates and percentiles leave them out")));
        }
        for (label, reasons) in [("no-ops", &slots.noop_reasons), ("empty slots", &slots.empty_reasons)] {
            lines.extend((!reasons.is_empty()).then(|| (label, describe_reasons(reasons))));
        }
        lines.extend((!slots.loss_causes.is_empty()).then(|| ("their causes", describe_reasons(&slots.loss_causes))));
        let (total, saved) = (slots.fault_free.slot_count, slots.fault_free.proven_and_saved_in_next_slot_count);
        if total > 0 {
            let percent = 100.0 * saved as f64 / total as f64;
            lines.push(("fault-free", format!("{saved} of {total} ({percent:.2}%) proven and saved in the next slot")));
        }
        if let Some(rate) = self.proven_bytes_per_second {
            let (rate, revenue) = (rate / 1000.0, self.proposer_revenue as f64 / 1e9);
            lines.push((
                "throughput",
                format!("{rate:.1} kB/s proven in real-world time; proposers earned {revenue:.3} ETH"),
            ));
        }
        if let Some(unsaved_count) = self.histograms.unsaved_transaction_count {
            let [p50, p99] = [self.transaction_latency_p50_ms, self.transaction_latency_p99_ms]
                .map(|latency| latency.map_or("unknown".into(), |latency| format!("{latency:.0} ms")));
            lines.push(("transactions", format!("latency p50 {p50}, p99 {p99}; {unsaved_count} still wait")));
        }
        if let Some(percent) = self.false_acceptance_percent {
            let bound = self.false_acceptance_bound_percent.map(|bound| format!("; the sampling bound is {bound:.4}%"));
            let text = format!("{percent:.4}% of the validators accepted a payload that cannot be rebuilt, on average");
            lines.push(("sampling", text + &bound.unwrap_or_default()));
        }
        if let Some(count) = self.tolerated_failure_count {
            let third = i64::from(self.validator_count / 3);
            let relation = if count < third { "is BELOW" } else { "covers" };
            let text = match count {
                0.. => format!("a proven payload survives any {count} failed validators"),
                _ => "a proven payload can be lost with no failed validator".into(),
            };
            lines.push(("tolerance", format!("{text}, which {relation} the promised third of {third}")));
        }
        lines.extend(describe_options(&slots.builders).map(|text| ("free option", text)));
        let time_base = if self.has_protocol_times() { " (protocol time)" } else { "" };
        for (label, times, suffix) in
            [("time to save", self.time_to_save_ms, time_base), ("  wall clock", self.wall_time_to_save_ms, "")]
        {
            lines.extend(times.map(|time| {
                let [p50, p99, max] = [time.p50, time.p99, time.max]
                    .map(|time| time.map_or("unknown".into(), |time| format!("{time:.1} ms")));
                (label, format!("p50 {p50}, p99 {p99}, max {max}{suffix}"))
            }));
        }
        if let count @ 1.. = self.histograms.missing_save_count {
            lines.push(("  missing", format!("{count} saves never happened, and rank last")));
        }
        let bound = &slots.delay_bound;
        for (name, excess) in
            [("payload", &bound.payload), ("proof", &bound.proof), ("vote", &bound.vote), ("evidence", &bound.evidence)]
        {
            if let Some(max) = excess.max_ms.filter(|_| excess.slots.slot_count > 0) {
                let (limit, slots) = (bound.bound_ms, describe_slots(&excess.slots));
                lines.push(("delay bound", format!("{name} delay exceeded {limit} ms in {slots}; max {max:.0} ms")));
            }
        }
        if self.finality_stalls.slot_count > 0 {
            lines.push(("finality", format!("stalled during {}", describe_slots(&self.finality_stalls))));
        }
        let mut stalls: Vec<_> = self.stalls.iter().collect();
        stalls.sort_by_key(|stall| std::cmp::Reverse(stall.last_slot - stall.first_slot));
        for Stall { first_slot, last_slot, message, faults, .. } in stalls.into_iter().take(MAX_PRINTED_STALL_COUNT) {
            let faults = if faults.is_empty() { String::new() } else { format!(" (faults: {faults})") };
            lines.push(("stall", format!("slots {first_slot}-{last_slot}: {message}{faults}")));
        }
        for (step, times) in [("catch up", self.recovery_slots.caught_up), ("sign", self.recovery_slots.signing)] {
            lines.extend(times.map(|times| {
                ("restarts", format!("{}; slots to {step}: p50 {}, max {}", times.count, times.p50, times.max))
            }));
        }
        if let count @ 1.. = self.recovery_slots.unfinished_count {
            lines.push(("restarts", format!("{count} had not caught up by the next restart or the end of the run")));
        }
        if let Some(count @ 1..) = self.queue_drop_count {
            lines.push(("overload", format!("full link queues dropped {count} messages")));
        }
        if slots.overdue_deletion_slots.slot_count > 0 {
            let slots = describe_slots(&slots.overdue_deletion_slots);
            lines.push((
                "deletion",
                format!("overdue in {slots}: no recent snapshot was certified, so expired shards stayed"),
            ));
        }
        if self.lost_payload_count > 0 {
            lines.push(("payloads", format!("{} lost", self.lost_payload_count)));
        }
        if let Some(slot) = self.fault_model_exceeded_in_slot.filter(|_| self.fault_model_excesses.is_empty()) {
            lines.push(("fault model", format!("exceeded in slot {slot}")));
        }
        for excess in &self.fault_model_excesses {
            lines.push(("fault model", format!("exceeded in slot {}: {}", excess.first_slot, excess.message)));
        }
        for (kind, result) in &self.attacks {
            lines.extend(result.first_miss.as_ref().map(|first_miss| {
                let slots = describe_slots(&result.missed_slots);
                ("attack missed", format!("{kind} in {slots} of {}; {first_miss}", result.attack_count))
            }));
        }
        if !self.dropped_faults.is_empty() {
            lines.push(("not injected", format!("--slots dropped {}", self.dropped_faults.join("; "))));
        }
        lines.extend(self.notes.iter().map(|note| ("note", note.clone())));
        if self.host_overloaded_slots.slot_count > 0 {
            let slots = describe_slots(&self.host_overloaded_slots);
            lines.push(("host", format!("added delay distorted the timings of {slots}")));
        }
        lines.extend(self.list_failure_lines());
        lines.extend(self.failures.iter().map(|failure| ("failure", failure.clone())));
        lines.extend((!self.modelled.is_empty()).then(|| ("modelled", self.modelled.join(", "))));
        let speedup = (self.speedup * 1000.0).round() / 1000.0;
        lines.push(("speedup", format!("the network and the nodes run at {speedup} times their real-world speed")));
        lines.extend(self.has_protocol_times().then(|| ("time base", PROTOCOL_TIME_NOTE.into())));
        lines.push((
            "time",
            format!("{:.1} s of wall time, {:.4} core-seconds a slot", self.wall_seconds, self.cpu_seconds_per_slot),
        ));
        lines.push(("digest", self.digest.to_string()));
        lines
    }

    /// Returns the labelled lines of the printed summary. Of many failures, it lists those that mark the most slots.
    fn list_failure_lines(&self) -> Vec<(&'static str, String)> {
        let mut failures: Vec<_> = self.unplanned_failures.iter().collect();
        failures.sort_by_key(|failure| std::cmp::Reverse(failure.marked_slots.slot_count));
        failures.truncate(MAX_PRINTED_FAILURE_COUNT);
        failures.sort_by_key(|failure| failure.slot);
        let mut texts: Vec<_> = failures.iter().map(|failure| failure.format_line(self.validator_count)).collect();
        let omitted_count = self.unplanned_failures.len() - failures.len();
        texts.extend((omitted_count > 0).then(|| format!("summary.json lists {omitted_count} more")));
        let mut lines: Vec<_> = texts.into_iter().map(|text| ("unplanned", text)).collect();
        lines.extend(self.disturbed_from_slot.map(|slot| ("disturbed", format!("from slot {slot}"))));
        lines.extend(self.segments.map(|counts| {
            let text = format!(
                "{} accepted, {} rejected, {} repeated",
                counts.accepted_count, counts.rejected_count, counts.repeated_count
            );
            ("segments", text + "; each had new processes and files")
        }));
        let mismatch_text = "the guiding run differed, so the run continued on the conservative schedule";
        lines.extend((self.schedule_mismatch_count > 0).then(|| ("schedule", mismatch_text.into())));
        let (slots, outcomes) = (&self.slots.marked_slots, &self.slots.marked_outcomes);
        if slots.slot_count > 0 {
            let counts = format!("{} proven, {} no-op, {} empty", outcomes.proven, outcomes.noop, outcomes.empty);
            let text = format!("{}: {counts}; reasons, rates and percentiles leave them out", describe_slots(slots));
            lines.push(("marked", text));
        }
        lines
    }

    /// Returns why the timing is invalid.
    fn describe_timing_distortion(&self) -> String {
        let (marked_count, overloaded_count) =
            (self.slots.marked_slots.slot_count, self.host_overloaded_slots.slot_count);
        if let Some(slot) =
            self.disturbed_from_slot.filter(|_| self.clock.as_deref() == Some("wall") && marked_count == 0)
        {
            return format!("unplanned failures disturbed this run on the wall clock from slot {slot}");
        }
        if marked_count == 0 {
            return "the host was overloaded; use fewer nodes or longer slots".into();
        }
        let failures = self.unplanned_failures.iter().filter(|failure| failure.marked_slots.slot_count > 0);
        let kinds =
            Vec::from_iter(failures.map(|failure| failure.kind.to_string()).collect::<BTreeSet<_>>()).join(", ");
        let delay = match overloaded_count {
            0 => String::new(),
            _ => format!(", and the host's added delay distorted {overloaded_count} more"),
        };
        format!(
            "unplanned failures ({kinds}) marked {marked_count} of {} slots{delay}; the limit is 1%",
            self.slot_count
        )
    }

    fn describe_result(&self) -> String {
        let unexercised = self.promises.iter().filter(|(_, promise)| !promise.is_exercised);
        let unexercised: Vec<_> = unexercised.map(|(name, _)| name).collect();
        match self.get_exit_status() {
            0 if unexercised.is_empty() => "all five promises hold".into(),
            0 => format!("all five promises hold as far as tested; not exercised: {}", unexercised.join(", ")),
            1 => "A PROMISE IS VIOLATED".into(),
            _ if self.complete && self.promises.iter().all(|(_, promise)| promise.status == PromiseStatus::Holds) => {
                match self.disturbed_from_slot.filter(|_| self.clock.as_deref() != Some("wall")) {
                    Some(slot) => format!(
                        "DISTURBED: all five promises hold, but an unplanned failure has changed the run from slot {slot}"
                    ),
                    None => format!("TIMING INVALID: {}", self.describe_timing_distortion()),
                }
            }
            _ => "INCOMPLETE: no violation in the recorded data".into(),
        }
    }
}

/// Returns `None` if no builder was rational.
fn describe_options(builders: &[BuilderResult]) -> Option<String> {
    let sum_rational = |get_value: fn(&BuilderResult) -> f64| -> f64 {
        builders.iter().filter(|builder| builder.options > 0).map(get_value).sum()
    };
    let option_count = Some(sum_rational(|builder| builder.options as f64)).filter(|&count| count > 0.0)?;
    let exercised_count = sum_rational(|builder| builder.options_exercised as f64);
    let percent = 100.0 * exercised_count / option_count;
    let profit = sum_rational(|builder| builder.profit as f64) / sum_rational(|builder| builder.wins as f64);
    Some(format!(
        "exercised in {exercised_count} of {option_count} blocks ({percent:.2}%); rational builders' profit is \
         {profit:.0} gwei a block"
    ))
}

fn describe_promise(promise: &PromiseResult) -> String {
    match (promise.status, &promise.first_violation, &promise.first_missing_data) {
        (PromiseStatus::Violated, Some(first), _) => {
            format!("VIOLATED in slot {}: {} ({} in total)", first.slot, first.message, promise.violation_count)
        }
        (PromiseStatus::Incomplete, _, Some(first)) => format!("incomplete at slot {}: {}", first.slot, first.message),
        _ if !promise.is_exercised => "not exercised".into(),
        _ => {
            let counts = promise.examined.iter().map(|(kind, count)| format!("{count} {}", kind.replace('_', " ")));
            format!("holds ({})", counts.collect::<Vec<_>>().join(", "))
        }
    }
}

fn describe_reasons(reasons: &BTreeMap<impl fmt::Display, u64>) -> String {
    reasons.iter().map(|(reason, count)| format!("{count} {reason}")).collect::<Vec<_>>().join(", ")
}

fn describe_slots(slots: &SlotSet) -> String {
    let noun = if slots.slot_count == 1 { "slot" } else { "slots" };
    format!("{} {noun} ({})", slots.slot_count, slots.format_ranges())
}

impl UnplannedFailure {
    /// Returns a text such as `node-exit in slot 7 (validators 3-4; host 1): marked 5 slots (7-11), lost 0.2 s`.
    fn format_line(&self, validator_count: u32) -> String {
        let (validators, builders) = self.nodes.split_at(self.nodes.partition_point(|&node| node < validator_count));
        let describe_role = |(role, nodes, first_node): (&str, &[u32], u32)| {
            let indices: SlotSet = nodes.iter().map(|node| u64::from(node - first_node)).collect();
            let plural = if nodes.len() == 1 { "" } else { "s" };
            (!nodes.is_empty()).then(|| format!("{role}{plural} {}", indices.format_ranges()))
        };
        let roles = [("validator", validators, 0), ("builder", builders, validator_count)].map(describe_role);
        let subjects: Vec<_> =
            roles.into_iter().chain([self.host.map(|host| format!("host {host}"))]).flatten().collect();
        let subjects = if subjects.is_empty() { String::new() } else { format!(" ({})", subjects.join("; ")) };
        let marks = match self.marked_slots.slot_count {
            0 => "no slot".to_owned(),
            _ => describe_slots(&self.marked_slots),
        };
        format!("{} in slot {}{subjects}: marked {marks}, lost {:.1} s", self.kind, self.slot, self.wall_seconds_lost)
    }
}
