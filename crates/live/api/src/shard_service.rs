//! The request with which one node's API gets a shard from a validator's API. It changes no state and uses no modelled link.
//!
//! Each request has a connection of its own, so an idle node holds none. It is no part of the public API.

use crate::handle::Shared;
use axum::{
    body::{Body, to_bytes},
    http::{Request, StatusCode},
    response::{IntoResponse, Response},
};
use hyper_util::rt::TokioIo;
use slotsim_core::ShardResponse;
use slotsim_types::{Digest, Fragment, NodeId, PayloadId};
use socket2::SockRef;
use std::{net::SocketAddr, time::Duration};
use tokio::net::TcpStream;

/// The hexadecimal Borsh encoding of a [`ShardName`] follows it. The body of the response is an `Option<Fragment>`.
pub(crate) const PATH_PREFIX: &str = "/internal/shards/";
/// Bounds what a response holds besides the contents of the shard.
const MAX_OVERHEAD_BYTES: usize = 4096;

/// The chain id, the validator and the payload. Another run or node may have taken the port, and must deny nothing.
type ShardName = (Digest, NodeId, PayloadId);

/// Answers the request whose path is [`PATH_PREFIX`] and `encoded_name`.
pub(crate) fn serve_shard(shared: &Shared, encoded_name: &str) -> Response {
    let name = hex::decode(encoded_name).ok().and_then(|bytes| borsh::from_slice::<ShardName>(&bytes).ok());
    let own_name = (shared.options.config.chain_id, shared.options.node);
    let Some((.., payload)) = name.filter(|&(chain_id, validator, _)| (chain_id, validator) == own_name) else {
        return StatusCode::NOT_FOUND.into_response();
    };
    match read_own_shard(shared, payload) {
        Some(shard) => borsh::to_vec(&shard).expect("a shard is serializable").into_response(),
        None => StatusCode::SERVICE_UNAVAILABLE.into_response(),
    }
}

/// Returns `None` if this validator cannot tell whether it holds the shard.
fn read_own_shard(shared: &Shared, payload: PayloadId) -> Option<Option<Fragment>> {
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

/// Gets and verifies the shard of `validator`, whose API is at `address`.
pub(crate) async fn fetch_shard(
    shared: &Shared,
    validator: NodeId,
    address: SocketAddr,
    payload: PayloadId,
) -> ShardResponse {
    let options = &shared.options;
    let response = if validator == options.node {
        read_own_shard(shared, payload)
    } else {
        let max_bytes = options.config.get_shard_length(payload.length) as usize + MAX_OVERHEAD_BYTES;
        send_request(address, (options.config.chain_id, validator, payload), max_bytes).await
    };
    match response {
        Some(None) => ShardResponse::Denial,
        Some(Some(shard))
            if (shard.payload, shard.index) == (payload, validator.0) && options.backend.verify_shard(&shard) =>
        {
            ShardResponse::Shard(shard)
        }
        _ => ShardResponse::Failure,
    }
}

async fn send_request(address: SocketAddr, name: ShardName, max_bytes: usize) -> Option<Option<Fragment>> {
    let stream = TcpStream::connect(address).await.ok()?;
    // A reset leaves no socket in TIME_WAIT, of which downloads would create thousands a second.
    SockRef::from(&stream).set_linger(Some(Duration::ZERO)).ok()?;
    let (mut sender, connection) = hyper::client::conn::http1::handshake(TokioIo::new(stream)).await.ok()?;
    let request = Request::get(format!("{PATH_PREFIX}{}", hex::encode(borsh::to_vec(&name).ok()?)));
    let exchange = async {
        let response = sender.send_request(request.body(Body::empty()).ok()?).await.ok()?;
        let body = response.status().is_success().then(|| Body::new(response.into_body()))?;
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
