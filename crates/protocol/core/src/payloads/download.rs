//! Requests for a payload or a shard to one node after another.

use slotsim_spec::draws;
use slotsim_state::Saveable;
use slotsim_types::{
    Bitmap, Context, Fragment, Message, Nanos, NodeId, NodeTime, Payload, PayloadId, PayloadPart, derive_index,
};

/// With a third of the validators down, none of this many answers once in 729 payloads.
const REBUILDER_COUNT: usize = 6;

/// Up to a third of the validators ask one rebuilder for their shards at once. Beyond this many validators its answers
/// take proportionally longer, and so must the timeouts. Otherwise every requester goes on to rebuild the payload
/// itself, and that traffic stops the chain (`journal/decisions/multi-host.md`).
const UNSCALED_VALIDATOR_COUNT: u32 = 1000;

fn get_timeout_factor(context: &Context) -> Nanos {
    (context.config.validator_count / UNSCALED_VALIDATOR_COUNT).max(1).into()
}

#[derive(Saveable)]
pub struct Download {
    pub part: PayloadPart,
    /// Nodes that are likely to hold the payload, asked before the rebuilders.
    sources: Vec<NodeId>,
    /// The nodes that were asked, each with the time of its request until it acknowledges.
    requests: Vec<(NodeId, Option<NodeTime>)>,
    /// The node that acknowledged, or else the one that was asked last.
    latest_source: Option<NodeId>,
    is_acknowledged: bool,
    chunks: Vec<Fragment>,
}

impl Download {
    pub fn new(part: PayloadPart, sources: &[NodeId]) -> Download {
        Download {
            part,
            sources: sources.to_vec(),
            requests: Vec::new(),
            latest_source: None,
            is_acknowledged: false,
            chunks: Vec::new(),
        }
    }

    /// Returns how long to wait before the first request, so that the requests for one payload's shards are spread out.
    pub fn get_start_delay(&self, context: &Context, payload: &PayloadId) -> Nanos {
        let window = (get_timeout_factor(context) - 1) * context.config.timing.relay_timeout;
        if self.part != PayloadPart::Shard || !self.sources.is_empty() || window == 0 {
            return 0;
        }
        let delay =
            derive_index(context.config.seed, "repair", &[payload.slot.0, context.node.0.into()], window as usize);
        context.config.timing.round_to_tick(delay as Nanos)
    }

    /// Returns how long to wait for `latest_source`. `round_trip_time` is that of this node's latest acknowledged request.
    pub fn get_timeout(&self, context: &Context, round_trip_time: Nanos) -> Nanos {
        let (timing, factor) = (&context.config.timing, get_timeout_factor(context));
        match (self.part, self.is_acknowledged) {
            (PayloadPart::Shard, true) => factor * timing.slot_duration,
            (PayloadPart::Shard, false) if self.requests.len() > self.sources.len() => factor * timing.relay_timeout,
            (_, true) => factor.isqrt() * timing.slot_duration,
            (PayloadPart::Shard, false) => timing.relay_timeout,
            // Every source that is asked within a round trip sends a copy of the payload.
            (PayloadPart::Whole, false) => {
                (round_trip_time * 3 / 2).min(context.config.get_delay_bound()).max(timing.relay_timeout)
            }
        }
    }

    /// Returns false if this node should rebuild the payload itself instead. Rebuilders in `slow_sources` are skipped.
    pub fn ask_next_source(&mut self, context: &mut Context, payload: PayloadId, slow_sources: &[Bitmap]) -> bool {
        self.sources.retain(|&source| source != context.node);
        let source = self.sources.get(self.requests.len()).copied().or_else(|| {
            let rank = self.requests.len() - self.sources.len();
            draws::iter_rebuilders(context.config, payload.slot).take(REBUILDER_COUNT).nth(rank)
        });
        if let Some(rebuilder) = source.filter(|_| self.requests.len() >= self.sources.len())
            && slow_sources.iter().any(|sources| sources.contains(rebuilder))
        {
            self.requests.push((rebuilder, None));
            return self.ask_next_source(context, payload, slow_sources);
        }
        (self.latest_source, self.is_acknowledged) = (source.filter(|&source| source != context.node), false);
        self.requests.extend(self.latest_source.map(|source| (source, Some(context.now))));
        self.latest_source
            .inspect(|&source| context.send(source, Message::PayloadRequest { payload, part: self.part }))
            .is_some()
    }

    /// Waits for `source` and returns its round-trip time, if it was asked, has not acknowledged before, and the download
    /// waits for no other source's data.
    pub fn acknowledge_source(&mut self, now: NodeTime, source: NodeId) -> Option<Nanos> {
        let (_, sent_at) = self.requests.iter_mut().find(|(node, sent_at)| *node == source && sent_at.is_some())?;
        let sent_at = sent_at.take().filter(|_| !self.is_acknowledged)?;
        (self.latest_source, self.is_acknowledged) = (Some(source), true);
        Some(now - sent_at)
    }

    pub fn get_acknowledged_source(&self) -> Option<NodeId> {
        self.latest_source.filter(|_| self.is_acknowledged)
    }

    pub fn is_latest_source(&self, node: NodeId) -> bool {
        self.latest_source == Some(node)
    }

    /// Returns the payload if the verified `chunk` completes it.
    pub fn add_chunk(&mut self, context: &Context, chunk: Fragment) -> Option<Payload> {
        let id = chunk.payload;
        let index = self.chunks.binary_search_by_key(&chunk.index, |chunk| chunk.index).err()?;
        self.chunks.insert(index, chunk);
        let is_complete = self.chunks.len() == context.config.get_chunk_count(id.length) as usize;
        is_complete.then(|| Payload { id, chunks: std::mem::take(&mut self.chunks) })
    }
}
