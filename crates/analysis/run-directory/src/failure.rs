//! Unplanned failures: the outages that no fault asked for.

use crate::{SlotSet, Summary, summary_text::describe_slots};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

const MAX_PRINTED_FAILURE_COUNT: usize = 10;

/// Event logs and recordings store the index of the variant, so new variants go last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum FailureKind {
    /// The clock waited for a node, a host or the checker, which returned. It marks no slot.
    Stall,
    /// A node's process exited.
    NodeExit,
    /// A node did not answer for the failover timeout, and was restarted.
    NodeTimeout,
    /// A host's nodes restarted from their disks.
    HostRestart,
    /// A host's nodes restarted with empty disks.
    HostLost,
    /// The run was resumed, and its nodes restarted from their disks.
    Resume,
    /// A node's process was stopped. Like the next two, it occurs only on the wall clock, and is recorded in each slot
    /// while it lasts.
    NodeStopped,
    HostUnreachable,
    /// A host dropped a message.
    MessageLoss,
}

impl FailureKind {
    /// Returns whether the engine records the failure in each slot while it lasts.
    pub(crate) fn is_repeated(self) -> bool {
        matches!(self, FailureKind::NodeStopped | FailureKind::HostUnreachable | FailureKind::MessageLoss)
    }

    /// Returns whether the processes of its nodes end, and lose the messages that wait for them.
    pub(crate) fn is_restart(self) -> bool {
        !self.is_repeated() && self != FailureKind::Stall
    }
}

impl std::fmt::Display for FailureKind {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        Serialize::serialize(self, formatter)
    }
}

/// One entry of `unplanned_failures` in `summary.json`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UnplannedFailure {
    pub kind: FailureKind,
    /// The slot in which it began.
    pub slot: u64,
    /// The affected nodes, in increasing order. Builders follow the validators.
    pub nodes: Vec<u32>,
    pub host: Option<u32>,
    pub marked_slots: SlotSet,
    pub wall_seconds_lost: f64,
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

impl Summary {
    /// Returns the labelled lines of the printed summary. Of many failures, it lists those that mark the most slots.
    pub(crate) fn list_failure_lines(&self) -> Vec<(&'static str, String)> {
        let mut failures: Vec<_> = self.unplanned_failures.iter().collect();
        failures.sort_by_key(|failure| std::cmp::Reverse(failure.marked_slots.slot_count));
        failures.truncate(MAX_PRINTED_FAILURE_COUNT);
        failures.sort_by_key(|failure| failure.slot);
        let mut texts: Vec<_> = failures.iter().map(|failure| failure.format_line(self.validator_count)).collect();
        let omitted_count = self.unplanned_failures.len() - failures.len();
        texts.extend((omitted_count > 0).then(|| format!("summary.json lists {omitted_count} more")));
        let mut lines: Vec<_> = texts.into_iter().map(|text| ("unplanned", text)).collect();
        lines.extend(self.disturbed_from_slot.map(|slot| ("disturbed", format!("from slot {slot}"))));
        let (slots, outcomes) = (&self.slots.marked_slots, &self.slots.marked_outcomes);
        if slots.slot_count > 0 {
            let counts = format!("{} proven, {} no-op, {} empty", outcomes.proven, outcomes.noop, outcomes.empty);
            let text = format!("{}: {counts}; reasons, rates and percentiles leave them out", describe_slots(slots));
            lines.push(("marked", text));
        }
        lines
    }

    /// Returns why the timing is invalid.
    pub(crate) fn describe_timing_distortion(&self) -> String {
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
}
