//! The messages of a sample (P2). A sample is the first shard of its custodian, so if C is 1 it needs none of its own.

use slotsim_types::{Config, Context, Fragment, Message, NodeId, PayloadId};

/// What a peer has requested of one validator's shards.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CustodyPart {
    Whole,
    Sample,
}

/// Returns the message that asks `custodian` for its sample of `payload`.
pub fn create_request(config: &Config, payload: PayloadId, custodian: NodeId) -> Message {
    match config.get_custody_count() {
        1 => Message::ShardRequest(payload),
        _ => Message::SampleRequest { payload, validator: custodian },
    }
}

/// Returns the message with `part` of the verified `shard`.
pub fn create_response(context: &mut Context, shard: &Fragment, part: CustodyPart) -> Message {
    if part == CustodyPart::Whole || context.config.get_custody_count() == 1 {
        return Message::Shard(shard.clone());
    }
    Message::Sample(context.extract_sample(shard).expect("a verified shard is well-formed"))
}
