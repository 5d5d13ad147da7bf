//! The request with which one node's API gets shards from a validator's API. It changes no state and uses no modelled link.
//!
//! Each request has a connection of its own, so an idle node holds none. It is no part of the public API.

use crate::handle::{ApiOptions, Shared};
use axum::{
    body::{Body, to_bytes},
    http::{Request, StatusCode},
    response::{IntoResponse, Response},
};
use futures_util::StreamExt;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use slotsim_core::ShardResponse;
use slotsim_types::{Config, Digest, Fragment, NodeId, PayloadId};
use socket2::SockRef;
use std::{net::SocketAddr, sync::Arc, time::Duration};
use tokio::{
    net::TcpStream,
    time::{Instant, sleep_until},
};

/// The hexadecimal Borsh encoding of a [`ShardNames`] follows it. The body of the response has a [`ShardAnswer`] for each payload.
pub(crate) const PATH_PREFIX: &str = "/internal/shards/";
/// Bounds what a response holds for each shard besides its contents.
const MAX_OVERHEAD_BYTES: usize = 4096;
/// The limits of a request for several shards.
const MAX_PAYLOAD_COUNT: usize = 32;
const MAX_BATCH_BYTES: usize = 256 << 10;
/// The kernel's own retransmissions of a handshake soon come less often than a download's timeout.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(4);

/// The chain id, the validator and the payloads. Another run or node may have taken the port, and must deny nothing.
type ShardNames = (Digest, NodeId, Vec<PayloadId>);
/// `None` if the validator cannot tell whether it holds the shard.
type ShardAnswer = Option<Option<Fragment>>;

/// Answers the request whose path is [`PATH_PREFIX`] and `encoded_names`.
pub(crate) fn serve_shards(shared: &Shared, encoded_names: &str) -> Response {
    let (names, ApiOptions { config, node, .. }) = (hex::decode(encoded_names).unwrap_or_default(), &shared.options);
    match borsh::from_slice::<ShardNames>(&names) {
        Ok((chain_id, validator, payloads))
            if (chain_id, validator) == (config.chain_id, *node) && is_within_limits(config, validator, &payloads) =>
        {
            borsh::to_vec(&read_own_shards(shared, &payloads)).expect("a shard is serializable").into_response()
        }
        _ => StatusCode::NOT_FOUND.into_response(),
    }
}

/// Returns whether one request to `validator` may name `payloads`.
pub(crate) fn is_within_limits(config: &Config, validator: NodeId, payloads: &[PayloadId]) -> bool {
    payloads.len() == 1
        || (payloads.len() <= MAX_PAYLOAD_COUNT && sum_shard_lengths(config, validator, payloads) <= MAX_BATCH_BYTES)
}

fn sum_shard_lengths(config: &Config, validator: NodeId, payloads: &[PayloadId]) -> usize {
    payloads
        .iter()
        .map(|payload| {
            config.get_validator_shard_length(payload.length.min(config.max_payload_bytes), validator) as usize
        })
        .sum()
}

fn read_own_shards(shared: &Shared, payloads: &[PayloadId]) -> Vec<ShardAnswer> {
    payloads.iter().map(|&payload| read_own_shard(shared, payload)).collect()
}

fn read_own_shard(shared: &Shared, payload: PayloadId) -> ShardAnswer {
    let (reader, progress) = (&shared.options.shard_reader, shared.get_progress());
    if payload.length > shared.options.config.max_payload_bytes {
        return None;
    }
    let read_shard = || match reader.read_shard(payload)? {
        // The shard may move from the log to the archive at any time.
        None if payload.slot > progress.status.saved_slot => {
            reader.read_logged_shard(payload)?.map_or_else(|| reader.read_shard(payload), |shard| Ok(Some(shard)))
        }
        shard => Ok(shard),
    };
    match progress.is_started {
        true => shared.check_read(read_shard()).ok(),
        // Downloads need the shards of a new process during its replay, but its store may be incomplete until that ends.
        false => read_shard().ok().filter(Option::is_some),
    }
}

/// Gets the shards of `validator`, whose API is at `address`. Returns a response for each of `payloads`, and does not
/// verify the contents of a shard. Each part of the body updates `received_at`, and `timeout` after that it returns no response.
pub(crate) async fn fetch_shards(
    shared: &Shared,
    validator: NodeId,
    address: SocketAddr,
    payloads: &[PayloadId],
    timeout: Duration,
    received_at: &Arc<Mutex<Instant>>,
) -> Vec<ShardResponse> {
    let ApiOptions { config, node, .. } = &shared.options;
    let answers = if validator == *node {
        read_own_shards(shared, payloads)
    } else {
        let max_bytes = sum_shard_lengths(config, validator, payloads) + payloads.len() * MAX_OVERHEAD_BYTES;
        let wait_for_silence = async {
            while let deadline = { *received_at.lock() + timeout }
                && Instant::now() < deadline
            {
                sleep_until(deadline).await;
            }
        };
        tokio::select! {
            answers = send_request(address, (config.chain_id, validator, payloads.into()), max_bytes, received_at) => answers.unwrap_or_default(),
            () = wait_for_silence => return Vec::new(),
        }
    };
    let mut answers = answers.into_iter();
    let convert_answer = |&payload| match answers.next().flatten() {
        Some(None) => ShardResponse::Denial,
        Some(Some(shard)) if (shard.payload, shard.index) == (payload, validator.0) => ShardResponse::Shard(shard),
        _ => ShardResponse::Failure,
    };
    payloads.iter().map(convert_answer).collect()
}

async fn send_request(
    address: SocketAddr,
    names: ShardNames,
    max_bytes: usize,
    received_at: &Arc<Mutex<Instant>>,
) -> Option<Vec<ShardAnswer>> {
    let stream = tokio::time::timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await.ok()?.ok()?;
    // A reset leaves no socket in TIME_WAIT, of which downloads would create thousands a second.
    SockRef::from(&stream).set_linger(Some(Duration::ZERO)).ok()?;
    let (mut sender, connection) = hyper::client::conn::http1::handshake(TokioIo::new(stream)).await.ok()?;
    let request = Request::get(format!("{PATH_PREFIX}{}", hex::encode(borsh::to_vec(&names).ok()?)));
    let exchange = async {
        let response = sender.send_request(request.body(Body::empty()).ok()?).await.ok()?;
        let body = response.status().is_success().then(|| Body::new(response.into_body()))?;
        let received_at = received_at.clone();
        let body = Body::from_stream(body.into_data_stream().inspect(move |_| *received_at.lock() = Instant::now()));
        borsh::from_slice(&to_bytes(body, max_bytes).await.ok()?).ok()
    };
    // The end of the connection ends the exchange too, which may still have a response to read.
    let drive_connection = async {
        let _ = connection.await;
        std::future::pending().await
    };
    tokio::select! {
        response = exchange => response,
        response = drive_connection => response,
    }
}
