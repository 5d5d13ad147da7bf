//! Reduces a trace to the messages and events that decided one slot.

use crate::trace::{NodeEvent, Trace, Transmission};
use serde::Serialize;
use slotsim_results::SlotRow;
use slotsim_types::{Config, MessageSummary, NodeId, Slot, View};
use std::collections::{BTreeMap, BTreeSet};

/// The messages and events of the successor that decide the outcome of its parent, by the prefix of their name.
const SUCCESSOR_PREFIXES: [&str; 6] = ["bid", "proposed", "block", "prevote", "vote", "certificate"];
/// Those of the parent that can cost a slot its block.
const PARENT_PREFIXES: [&str; 4] = ["proof", "view", "observation", "evidence"];
const MAX_LISTED_BID_COUNT: usize = 5;

/// One message or event, or all equal ones. Times are from the start of the explained slot.
#[derive(Clone, Debug, Serialize)]
pub struct Step {
    pub slot: Option<u64>,
    pub subject: String,
    pub from: String,
    /// Empty for an event.
    pub to: String,
    pub count: usize,
    /// Messages without a receipt in the trace.
    pub unreceived_count: usize,
    /// The first send, or the first event.
    pub start_ms: Option<f64>,
    /// Like `end_ms`, over the receipts or the events.
    pub median_ms: Option<f64>,
    pub end_ms: Option<f64>,
}

/// Single messages and events under a title.
#[derive(Debug, Serialize)]
pub struct Listing {
    pub title: String,
    pub steps: Vec<Step>,
}

#[derive(Debug, Serialize)]
pub struct Timeline {
    pub steps: Vec<Step>,
    pub listings: Vec<Listing>,
}

/// What a step is made of.
struct Item {
    slot: Option<u64>,
    subject: String,
    from: NodeId,
    to: Option<NodeId>,
    start_ms: Option<f64>,
    end_ms: Option<f64>,
    /// See `Transmission::is_ambiguous`.
    is_ambiguous: bool,
    /// See `Transmission::may_have_untraced_send`.
    may_have_untraced_send: bool,
}

pub struct TimelineBuilder<'a> {
    pub config: &'a Config,
    pub trace: &'a Trace,
    pub row: &'a SlotRow,
    /// The slot whose block gave this one its outcome; `None` if this slot has no saved block.
    pub successor_slot: Option<u64>,
}

impl TimelineBuilder<'_> {
    pub fn build_timeline(&self, node: Option<NodeId>) -> Timeline {
        let events = self.trace.events.iter().filter_map(Item::from_event);
        let items: Vec<Item> = events.chain(self.trace.transmissions.iter().map(Item::from_transmission)).collect();
        let mut groups: BTreeMap<_, Vec<&Item>> = BTreeMap::new();
        for item in items.iter().filter(|item| self.is_relevant(item)) {
            groups.entry((item.to.is_some(), item.slot, &item.subject)).or_default().push(item);
        }
        let mut listings = vec![self.list_bids()];
        listings.extend(["block", "chunk", "proof"].into_iter().filter_map(|kind| self.list_path(kind, node)));
        if let Some(node) = node {
            let is_listed = |item: &&Item| {
                (item.from == node || item.to == Some(node)) && (item.slot.is_none() || self.is_relevant(item))
            };
            let mut items: Vec<&Item> = items.iter().filter(is_listed).collect();
            let get_time = |item: &Item| if item.from == node { item.start_ms } else { item.end_ms }.or(item.start_ms);
            items.sort_by(|left, right| get_time(left).unwrap_or(0.0).total_cmp(&get_time(right).unwrap_or(0.0)));
            let title = format!("Messages and events of {}", describe_node(self.config, node));
            listings.push(Listing {
                title,
                steps: items.into_iter().map(|item| self.create_listed_step(item, item.from == node)).collect(),
            });
        }
        listings.retain(|listing| !listing.steps.is_empty());
        let mut steps: Vec<Step> = groups.values().map(|items| self.create_group_step(items)).collect();
        let get_time = |step: &Step| step.start_ms.or(step.median_ms).unwrap_or(0.0);
        steps.sort_by(|left, right| get_time(left).total_cmp(&get_time(right)));
        Timeline { steps, listings }
    }

    fn is_relevant(&self, item: &Item) -> bool {
        let has_prefix = |prefixes: &[&str]| prefixes.iter().any(|prefix| item.subject.starts_with(prefix));
        match (item.slot, self.successor_slot) {
            (None, _) => item.to.is_none(),
            (Some(slot), _) if slot == self.row.slot => true,
            (Some(slot), Some(successor_slot)) => slot == successor_slot && has_prefix(&SUCCESSOR_PREFIXES),
            (Some(slot), None) => slot < self.row.slot && has_prefix(&PARENT_PREFIXES),
        }
    }

    fn iter_transmissions(&self, kind: &'static str) -> impl Iterator<Item = &Transmission> {
        let is_selected =
            move |hop: &&Transmission| hop.message.kind == kind && hop.message.slot == Some(Slot(self.row.slot));
        self.trace.transmissions.iter().filter(is_selected)
    }

    fn is_about_block(&self, message: &MessageSummary) -> bool {
        message.block_id.is_none() || message.block_id == self.row.block_id.or(self.row.victim_block_id)
    }

    /// Lists the highest bids to the proposer, and the one that it chose.
    fn list_bids(&self) -> Listing {
        let mut bids: Vec<_> = self.iter_transmissions("bid").filter(|bid| bid.to.0 == self.row.proposer).collect();
        bids.sort_by_key(|bid| std::cmp::Reverse(bid.message.bid_value));
        let create_step = |(rank, bid): (usize, &&Transmission)| {
            let (item, is_chosen) = (Item::from_transmission(bid), self.is_about_block(&bid.message));
            let suffix = if is_chosen { ", chosen" } else { "" };
            let subject = format!("{}, {} gwei{suffix}", item.subject, bid.message.bid_value?);
            (rank < MAX_LISTED_BID_COUNT || is_chosen)
                .then(|| self.create_listed_step(&Item { subject, ..item }, false))
        };
        let title = format!("The highest of {} bids to the proposer", bids.len());
        Listing { title, steps: bids.iter().enumerate().filter_map(create_step).collect() }
    }

    /// Lists the hops of the last item of `kind` to reach `node`, or to reach any validator.
    fn list_path(&self, kind: &'static str, node: Option<NodeId>) -> Option<Listing> {
        // A trace does not name the system of a proof, so the copy that completed the threshold is unknown.
        if kind == "proof" && self.config.get_proof_threshold() > 1 {
            return None;
        }
        let mut first_receipts: BTreeMap<(NodeId, Option<u32>), &Transmission> = BTreeMap::new();
        let is_recipient = |to| node.map_or(self.config.is_validator(to), |node| node == to);
        for hop in self.iter_transmissions(kind).filter(|hop| is_recipient(hop.to) && self.is_about_block(&hop.message))
        {
            // The proposer has its block before a relay returns it.
            if hop.received_ms.is_some() && (kind != "block" || hop.to.0 != self.row.proposer) {
                let first = first_receipts.entry((hop.to, hop.message.index)).or_insert(hop);
                *first = if hop.received_ms < first.received_ms { hop } else { first };
            }
        }
        let last = first_receipts
            .into_values()
            .reduce(|last, hop| if hop.received_ms > last.received_ms { hop } else { last })?;
        let name = if kind == "chunk" { "last chunk of the payload" } else { kind };
        let suffix = if node.is_none() { ", the last validator to receive it" } else { "" };
        let hops = self.trace.find_path(last.to, &last.message).into_iter();
        Some(Listing {
            title: format!("Path of the {name} to {}{suffix}", describe_node(self.config, last.to)),
            steps: hops.map(|hop| self.create_listed_step(&Item::from_transmission(hop), false)).collect(),
        })
    }

    /// Of an ambiguous pair of times, keeps the send time if `is_sender_listed`, and otherwise the receipt time.
    fn create_listed_step(&self, item: &Item, is_sender_listed: bool) -> Step {
        let step = self.create_step(&[item]);
        match item.start_ms.and(item.end_ms).filter(|_| item.is_ambiguous || item.may_have_untraced_send) {
            None => step,
            Some(_) if is_sender_listed => Step { median_ms: None, end_ms: None, ..step },
            Some(_) => Step { start_ms: None, ..step },
        }
    }

    /// Omits the first send if every receipt may be of an earlier one.
    fn create_group_step(&self, items: &[&Item]) -> Step {
        let step = self.create_step(items);
        let mut receipts = items.iter().filter(|item| item.end_ms.is_some());
        let is_start_unknown = step.end_ms.is_some() && receipts.all(|item| item.may_have_untraced_send);
        Step { start_ms: step.start_ms.filter(|_| !is_start_unknown), ..step }
    }

    fn create_step(&self, items: &[&Item]) -> Step {
        let mut end_times: Vec<f64> = items.iter().filter_map(|item| item.end_ms).collect();
        end_times.sort_by(f64::total_cmp);
        Step {
            slot: items[0].slot,
            subject: items[0].subject.clone(),
            from: self.describe_nodes(items.iter().map(|item| item.from).collect()),
            to: self.describe_nodes(items.iter().filter_map(|item| item.to).collect()),
            count: items.len(),
            unreceived_count: items.len() - end_times.len(),
            start_ms: items.iter().filter_map(|item| item.start_ms).min_by(f64::total_cmp),
            median_ms: end_times.get(end_times.len().saturating_sub(1) / 2).copied(),
            end_ms: end_times.last().copied(),
        }
    }

    /// Returns text such as `40 validators, builder 3`.
    fn describe_nodes(&self, nodes: BTreeSet<NodeId>) -> String {
        let (validators, builders): (Vec<_>, Vec<_>) =
            nodes.into_iter().partition(|&node| self.config.is_validator(node));
        let describe_group = |(nodes, plural): (Vec<NodeId>, &str)| match nodes[..] {
            [] => None,
            [node] => Some(describe_node(self.config, node)),
            _ => Some(format!("{} {plural}", nodes.len())),
        };
        [(validators, "validators"), (builders, "builders")]
            .into_iter()
            .filter_map(describe_group)
            .collect::<Vec<_>>()
            .join(", ")
    }
}

fn describe_node(config: &Config, node: NodeId) -> String {
    node.0.checked_sub(config.validator_count).map_or(format!("validator {node}"), |index| format!("builder {index}"))
}

impl Item {
    fn from_transmission(
        Transmission { from, to, message, sent_ms, received_ms, is_ambiguous, may_have_untraced_send }: &Transmission,
    ) -> Item {
        let detail = match (message.view, message.bid_value) {
            (None, _) => "",
            (Some(View::Timely), Some(_)) => " (parent proven)",
            (Some(View::Late), Some(_)) => " (parent no-op)",
            (Some(View::Timely), None) => " (timely)",
            (Some(View::Late), None) => " (late)",
        };
        let subject = format!("{}{detail}", message.kind.replace('_', " "));
        Item {
            slot: message.slot.map(|slot| slot.0),
            subject,
            from: *from,
            to: Some(*to),
            start_ms: *sent_ms,
            end_ms: *received_ms,
            is_ambiguous: *is_ambiguous,
            may_have_untraced_send: *may_have_untraced_send,
        }
    }

    /// Returns `None` for an event that only repeats a message.
    fn from_event(NodeEvent { node, time_ms, fields }: &NodeEvent) -> Option<Item> {
        let get_text = |pointer| fields.pointer(pointer).and_then(|value| value.as_str()).unwrap_or_default();
        let detail = match get_text("/event") {
            "attested" | "bid_received" | "duplicates_received" => return None,
            "proposed" => format!("block {:.8}", get_text("/block/id")),
            "view_frozen" => {
                let missing =
                    ["payload", "proof"].into_iter().filter(|name| fields[format!("{name}_received_ms")].is_null());
                missing.fold(get_text("/view").into(), |text, name| format!("{text}, no {name}"))
            }
            _ => ["/view", "/reason", "/statement/kind", "/record/outcome"].map(get_text).concat(),
        };
        let name = get_text("/event").replace('_', " ");
        let slot_pointers = ["/block/slot", "/statement/block/slot", "/record/slot", "/slot"];
        Some(Item {
            slot: slot_pointers.into_iter().find_map(|pointer| fields.pointer(pointer)?.as_u64()),
            subject: if detail.is_empty() { name } else { format!("{name} ({detail})") },
            from: *node,
            to: None,
            start_ms: Some(*time_ms),
            end_ms: Some(*time_ms),
            is_ambiguous: false,
            may_have_untraced_send: false,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_types::{MILLISECOND, Nanos};

    const SLOT_MS: i64 = 1200;
    /// Slot 6 is explained, and slot 10 has its successor.
    const TRACED_SLOTS: [u64; 4] = [5, 6, 9, 10];
    const PROOF: &str = r#""kind":"proof","slot":6"#;

    /// Builds the timeline of `copies` of `message` from node 0 to node 1. Each has its send time and its receipt time.
    fn build_timeline(message: &str, copies: &[(i64, Option<i64>)], node: u32, max_clock_offset: Nanos) -> Timeline {
        let sends = copies.iter().map(|copy| (copy.0, r#""node":0,"event":"message_sent","to":1"#));
        let receipts =
            copies.iter().filter_map(|copy| Some((copy.1?, r#""node":1,"event":"message_received","from":0"#)));
        let mut events = Vec::from_iter(sends.chain(receipts));
        events.sort();
        let format_line = |(time_ms, fields): (i64, &str)| {
            format!(r#"{{"time_ms":{},{fields},{message},"byte_count":9}}"#, time_ms + 6 * SLOT_MS) + "\n"
        };
        let text: String = events.into_iter().map(format_line).collect();
        let is_selected = |time_ms: f64| TRACED_SLOTS.contains(&(time_ms as u64 / SLOT_MS as u64));
        let mut trace = Trace::parse(text.as_bytes(), (6 * SLOT_MS) as f64, is_selected).unwrap();
        let (config, row) = (Config::new_uniform(4, 1), SlotRow { slot: 6, ..SlotRow::default() });
        trace.mark_untraced_sends(&config, Slot(6), max_clock_offset, |slot| TRACED_SLOTS.contains(&slot));
        TimelineBuilder { config: &config, trace: &trace, row: &row, successor_slot: None }
            .build_timeline(Some(NodeId(node)))
    }

    /// Returns the two times of each listed message that has both.
    fn list_pairs(timeline: &Timeline) -> Vec<(i64, Option<i64>)> {
        let steps = timeline.listings.iter().flat_map(|listing| &listing.steps);
        steps.filter_map(|step| Some((step.start_ms? as i64, Some(step.end_ms? as i64)))).collect()
    }

    #[test]
    fn equal_messages_in_flight_keep_their_transit_times() {
        for node in [0, 1] {
            let timeline = build_timeline(PROOF, &[(0, Some(100)), (99, Some(199))], node, 0);
            let is_exact = |&(sent_ms, received_ms): &(i64, Option<i64>)| received_ms == Some(sent_ms + 100);
            assert!(list_pairs(&timeline).iter().all(is_exact), "a receipt has the send time of another copy");
            let steps = &timeline.listings.last().unwrap().steps;
            let times = Vec::from_iter(steps.iter().map(|step| if node == 0 { step.start_ms } else { step.end_ms }));
            assert_eq!(times, [[0.0, 99.0], [100.0, 199.0]][node as usize].map(Some));
        }
    }

    #[test]
    fn every_listed_pair_of_times_belongs_to_one_copy() {
        let transit_times = [None, Some(7), Some(130), Some(1300), Some(3700)];
        for (message, first_send_ms, max_clock_offset) in [
            (PROOF, 0, 0),
            (PROOF, -2400, 2400 * MILLISECOND),
            (r#""kind":"proof","slot":5"#, -1200, 0),
            (r#""kind":"observation","slot":0"#, -6000, 0),
            (r#""kind":"relay_acknowledgement""#, -6000, 0),
        ] {
            let send_times = (first_send_ms..6000).step_by(600);
            let copies =
                send_times.flat_map(|sent_ms| transit_times.map(|time| (sent_ms, time.map(|time| sent_ms + time))));
            let copies = Vec::from_iter(copies);
            for (index, &first) in copies.iter().enumerate() {
                for (&second, node) in copies[index..].iter().flat_map(|second| [(second, 0), (second, 1)]) {
                    let pairs = list_pairs(&build_timeline(message, &[first, second], node, max_clock_offset));
                    let is_exact = pairs.iter().all(|pair| [first, second].contains(pair));
                    assert!(is_exact, "{message}: {first:?} and {second:?} are listed as {pairs:?}");
                }
            }
        }
    }

    #[test]
    fn single_message_keeps_both_times_if_its_whole_lifetime_is_traced() {
        for (message, sent_ms) in
            [(PROOF, 10), (r#""kind":"bid","slot":6"#, -120), (r#""kind":"proof","slot":5"#, -300)]
        {
            let copy = (sent_ms, Some(sent_ms + 500));
            for node in [0, 1] {
                let timeline = build_timeline(message, &[copy], node, 0);
                assert_eq!(list_pairs(&timeline).last(), Some(&copy), "{message}");
                assert_eq!(timeline.steps[0].start_ms, Some(sent_ms as f64), "{message}");
            }
        }
    }

    #[test]
    fn timeline_omits_a_first_send_that_may_precede_the_trace() {
        let message = r#""kind":"observation","slot":0"#;
        let step = &build_timeline(message, &[(-3600, Some(100)), (0, Some(3700))], 0, 0).steps[0];
        assert_eq!((step.start_ms, step.median_ms), (None, Some(100.0)));
        assert_eq!(build_timeline(message, &[(0, None)], 0, 0).steps[0].start_ms, Some(0.0));
    }
}
