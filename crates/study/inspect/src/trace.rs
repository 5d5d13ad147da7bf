//! Reads `trace.jsonl`, and pairs each sent message with its receipt.

use anyhow::{Context, Result};
use serde::Deserialize;
use serde_json::Value;
use slotsim_results::TracedArrival;
use slotsim_types::{Config, MILLISECOND, MessageSummary, Nanos, NodeId, ProtocolTime, Slot};
use std::{
    collections::HashMap,
    fs::File,
    io::{BufRead, BufReader},
    path::Path,
};

/// One message. A time is `None` if the message was lost, or if that end is outside the trace.
#[derive(Debug, PartialEq)]
pub struct Transmission {
    pub from: NodeId,
    pub to: NodeId,
    pub message: MessageSummary,
    pub sent_ms: Option<f64>,
    pub received_ms: Option<f64>,
    /// An equal message has another or an unknown `sent_ms`, so the two times may belong to different copies.
    pub is_ambiguous: bool,
    /// The receipt may be of an equal message that was sent in a slot outside the trace.
    pub may_have_untraced_send: bool,
}

/// A line that is not about a message.
pub struct NodeEvent {
    pub node: NodeId,
    pub time_ms: f64,
    pub fields: Value,
}

#[derive(Default)]
pub struct Trace {
    /// In order of their first time.
    pub transmissions: Vec<Transmission>,
    pub events: Vec<NodeEvent>,
    pub is_truncated: bool,
    /// The arrivals over which the percentiles of the explained slot are computed.
    pub ranked_arrivals: Vec<TracedArrival>,
}

impl Trace {
    /// Keeps the lines whose time satisfies `is_selected`, and subtracts `origin_ms` from their times.
    pub fn read(path: &Path, origin_ms: f64, is_selected: impl Fn(f64) -> bool) -> Result<Trace> {
        let parse_file = || Trace::parse(BufReader::new(File::open(path)?), origin_ms, is_selected);
        parse_file().with_context(|| path.display().to_string())
    }

    pub fn parse(reader: impl BufRead, origin_ms: f64, is_selected: impl Fn(f64) -> bool) -> Result<Trace> {
        let mut trace = Trace::default();
        let mut pending_indices: HashMap<(NodeId, NodeId, MessageSummary), Vec<usize>> = HashMap::new();
        for line in reader.lines() {
            let fields: Value = match serde_json::from_str(&line?) {
                // A running or killed run may leave part of a line.
                Err(error) if error.is_eof() => break,
                result => result?,
            };
            trace.is_truncated |= fields["event"] == "truncated";
            let Some(time_ms) = fields["time_ms"].as_f64().filter(|&time_ms| is_selected(time_ms)) else { continue };
            let (node, time_ms) = (NodeId::deserialize(&fields["node"])?, ((time_ms - origin_ms) * 1e3).round() / 1e3);
            if fields["event"] == "message_sent" {
                let (to, message) = (NodeId::deserialize(&fields["to"])?, MessageSummary::deserialize(&fields)?);
                pending_indices.entry((node, to, message.clone())).or_default().push(trace.transmissions.len());
                trace.transmissions.push(Transmission {
                    from: node,
                    to,
                    message,
                    sent_ms: Some(time_ms),
                    received_ms: None,
                    is_ambiguous: false,
                    may_have_untraced_send: false,
                });
            } else if fields["event"] == "message_received" {
                let (from, message) = (NodeId::deserialize(&fields["from"])?, MessageSummary::deserialize(&fields)?);
                let received_ms = Some(time_ms);
                // Equal messages are usually retries, so the latest is taken to be the one that arrived.
                match pending_indices.get_mut(&(from, node, message.clone())).and_then(Vec::pop) {
                    Some(index) => trace.transmissions[index].received_ms = received_ms,
                    None => trace.transmissions.push(Transmission {
                        from,
                        to: node,
                        message,
                        sent_ms: None,
                        received_ms,
                        is_ambiguous: false,
                        may_have_untraced_send: false,
                    }),
                }
            } else {
                trace.events.push(NodeEvent { node, time_ms, fields });
            }
        }
        trace.mark_ambiguous_pairs();
        Ok(trace)
    }

    /// A trace has no message ids, and any copy may be lost, overtaken or sent before the selected slots.
    fn mark_ambiguous_pairs(&mut self) {
        let mut indices_by_message: HashMap<_, Vec<usize>> = HashMap::new();
        for (index, hop) in self.transmissions.iter().enumerate() {
            indices_by_message.entry((hop.from, hop.to, hop.message.clone())).or_default().push(index);
        }
        for indices in indices_by_message.into_values() {
            let first_sent_ms = self.transmissions[indices[0]].sent_ms;
            let is_ambiguous = indices.iter().any(|&index| self.transmissions[index].sent_ms != first_sent_ms);
            for index in indices {
                self.transmissions[index].is_ambiguous = is_ambiguous;
            }
        }
    }

    /// Sets `may_have_untraced_send` unless `is_traced` holds for every slot in which a received message can have been
    /// sent. Times count from the start of `origin_slot`, and no clock was ahead by more than `max_clock_offset`.
    pub fn mark_untraced_sends(
        &mut self,
        config: &Config,
        origin_slot: Slot,
        max_clock_offset: Nanos,
        is_traced: impl Fn(u64) -> bool,
    ) {
        for hop in &mut self.transmissions {
            let Some(received_ms) = hop.received_ms else { continue };
            // Only a bid precedes the slot that it concerns. A message without a slot can be of any age.
            let lead_time = max_clock_offset + if hop.message.kind == "bid" { config.timing.bid_cutoff } else { 0 };
            let first_time =
                hop.message.slot.map_or(ProtocolTime::ZERO, |slot| config.get_slot_start(slot) - lead_time);
            let last_time = config.get_slot_start(origin_slot) + (received_ms * MILLISECOND as f64) as Nanos;
            let [first_slot, last_slot] = [first_time, last_time].map(|time| config.get_slot_at(time).0);
            hop.may_have_untraced_send = !(first_slot..=last_slot).all(&is_traced);
        }
    }

    /// Returns the hops by which `node` first received the item of `message`, from its origin on.
    pub fn find_path<'a>(&'a self, mut node: NodeId, message: &MessageSummary) -> Vec<&'a Transmission> {
        let is_copy = |hop: &&Transmission| {
            let other = &hop.message;
            (&other.kind, other.slot, other.block_id, other.index)
                == (&message.kind, message.slot, message.block_id, message.index)
        };
        let copies: Vec<_> = self.transmissions.iter().filter(is_copy).collect();
        let (mut path, mut max_time_ms) = (Vec::<&Transmission>::new(), f64::INFINITY);
        loop {
            let is_new_sender = |sender| sender != node && path.iter().all(|hop| hop.to != sender);
            let hops = copies.iter().filter(|hop| hop.to == node && is_new_sender(hop.from));
            let receipts =
                hops.filter_map(|&hop| Some((hop, hop.received_ms.filter(|&time_ms| time_ms <= max_time_ms)?)));
            let Some((hop, received_ms)) = receipts.min_by(|left, right| left.1.total_cmp(&right.1)) else {
                return path;
            };
            path.insert(0, hop);
            (node, max_time_ms) = (hop.from, hop.sent_ms.unwrap_or(received_ms));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn path_follows_the_first_receipts_and_skips_a_lost_copy() {
        let lines = [
            (101, 0, "sent", "to", 1),
            (105, 0, "sent", "to", 1),
            (106, 1, "received", "from", 0),
            (107, 1, "sent", "to", 2),
            (107, 1, "sent", "to", 0),
            (108, 0, "received", "from", 1),
            (109, 2, "received", "from", 1),
            (110, 2, "received", "from", 3),
        ]
        .map(|(time, node, event, field, peer)| {
            format!(r#"{{"time_ms":{time},"node":{node},"event":"message_{event}","{field}":{peer},"kind":"proof","byte_count":9}}"#)
        });
        let trace = Trace::parse((lines.join("\n") + "\n{\"time_").as_bytes(), 100.0, |_| true).unwrap();
        assert_eq!(trace.transmissions[0].received_ms, None);
        let path = trace.find_path(NodeId(2), &trace.transmissions[0].message);
        let hops: Vec<_> = path.iter().map(|hop| (hop.from.0, hop.sent_ms, hop.received_ms)).collect();
        assert_eq!(hops, [(0, Some(5.0), Some(6.0)), (1, Some(7.0), Some(9.0))]);
    }

    #[test]
    fn pairs_of_equal_messages_are_ambiguous_unless_they_have_one_send_time() {
        let (sent, received) =
            (r#""node":0,"event":"message_sent","to":1"#, r#""node":1,"event":"message_received","from":0"#);
        for (events, expected) in [
            (&[(0, sent), (100, received)][..], false),
            (&[(0, sent), (0, sent), (100, received), (101, received)], false),
            (&[(0, sent), (99, sent), (100, received), (199, received)], true),
            // The first receipt may be of a copy that was sent before the trace starts.
            (&[(0, sent), (1, received), (100, received)], true),
            (&[(0, sent), (1, received), (99, sent), (100, received)], true),
        ] {
            let format_line =
                |(time, fields): &_| format!(r#"{{"time_ms":{time},{fields},"kind":"proof","byte_count":9}}"#);
            let text = events.iter().map(format_line).collect::<Vec<_>>().join("\n");
            let trace = Trace::parse(text.as_bytes(), 0.0, |_| true).unwrap();
            assert!(trace.transmissions.iter().all(|hop| hop.is_ambiguous == expected), "{events:?}");
        }
    }
}
