//! Many simultaneous requests for one payload.

use super::Client;
use crate::{
    Operation, Request, Response,
    session::{REQUEST_TIMEOUT, Transport, get_time_us, read_body},
};
use futures_util::future::join_all;
use http_body_util::BodyExt;

const REQUEST_COUNT: usize = 300;

/// Hashes the body as it arrives, because 300 payloads of 2 MB would occupy 600 MB.
async fn fetch_hash(transport: &Transport, path: &str) -> Result<blake3::Hash, Response> {
    let response = transport.open_request(0, path, None, None).await.map_err(|_| Response::Disconnected)?;
    if !response.status().is_success() {
        return Err(read_body(response).await.err().unwrap_or(Response::Disconnected));
    }
    let (mut body, mut hasher) = (response.into_body(), blake3::Hasher::new());
    while let Some(frame) = body.frame().await {
        hasher.update(&frame.map_err(|_| Response::Disconnected)?.into_data().unwrap_or_default());
    }
    Ok(hasher.finalize())
}

/// Returns the result of each request, or nothing if no runtime can be created.
fn fetch_hashes(transport: Transport, path: &str) -> Vec<Result<blake3::Hash, Response>> {
    let Ok(runtime) = tokio::runtime::Builder::new_current_thread().enable_all().build() else { return Vec::new() };
    runtime.block_on(join_all((0..REQUEST_COUNT).map(|_| async {
        tokio::time::timeout(REQUEST_TIMEOUT, fetch_hash(&transport, path)).await.unwrap_or(Err(Response::TimedOut))
    })))
}

impl Client {
    /// The burst has its own thread, so that it does not add to the latency that the other clients measure.
    pub(super) async fn send_burst(&self, node: u32) {
        let Some(slot) = self.session.proven_slots.borrow().iter().rev().take(8).next_back().copied() else { return };
        let Ok(address) = self.session.transport.get_address(node) else { return };
        let (mut transport, start_us) = (Transport::new(vec![address.into()]), get_time_us());
        transport.chain_header = self.session.transport.chain_header.clone();
        transport.genesis_header = self.session.transport.genesis_header.clone();
        let task = tokio::task::spawn_blocking(move || fetch_hashes(transport, &format!("/v1/slots/{slot}/payload")));
        let (results, end_us) = (task.await.unwrap_or_default(), get_time_us());
        let (reference, body) = self.session.send_request(self.id, node, Request::Payload { slot }).await;
        let reference_hash = matches!(reference, Response::Payload { .. }).then(|| blake3::hash(&body));
        for result in results {
            let response = match (result, reference_hash) {
                (Err(response), _) => response,
                (Ok(hash), Some(expected)) if hash == expected => reference.clone(),
                (Ok(_), Some(_)) => Response::Invalid("two responses have different bytes".into()),
                (Ok(_), None) => continue,
            };
            let request = Request::Burst { slot };
            self.session.append_operation(Operation { client: self.id, node, start_us, end_us, request, response });
        }
    }
}
