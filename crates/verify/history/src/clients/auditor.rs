//! Clients that cover everything: every proven payload and certificate, and in the end every node.

use super::Client;
use crate::{Entry, Outcome, Request, Response, payload::State, session::Session};
use bytes::Bytes;
use futures_util::{StreamExt, stream, stream::FuturesUnordered};
use std::{cell::Cell, rc::Rc, time::Duration};

/// Client ids from here on are auditors.
const FIRST_AUDITOR_ID: u32 = 1_000_000;
const RANGE_LIMIT: u64 = 1000;
const CONCURRENT_NODE_COUNT: usize = 128;
const CONCURRENT_PAYLOAD_COUNT: usize = 16;
/// An auditor waits at most this long between attempts, because a fast clock may pass a slot in milliseconds.
const MAX_RETRY_DELAY: Duration = Duration::from_millis(50);

/// What became of the payload of one slot.
enum SlotPayload {
    Retrieved(Bytes),
    NotProven,
    Expired,
}

impl Client {
    async fn wait_for_retry(&mut self, slot_count: f64) {
        let _ = tokio::time::timeout(MAX_RETRY_DELAY, self.sleep_slots(slot_count)).await;
    }

    /// Sends `request` to uniformly random nodes until one succeeds, or shows that the payload has expired.
    async fn retry_request(&mut self, request: Request) -> (Response, Bytes) {
        let mut attempts = FuturesUnordered::new();
        loop {
            let node = self.random.u32(..self.session.transport.addresses.len() as u32);
            // A paused node must not hold up the audit. Its operation is still recorded when it ends.
            attempts.push(tokio::task::spawn_local(send_attempt(self.session.clone(), self.id, node, request.clone())));
            match tokio::time::timeout(self.session.get_slot_duration(), attempts.next()).await {
                Ok(Some(Ok(Some(result)))) => return result,
                _ => self.wait_for_retry(0.05).await,
            }
        }
    }

    async fn fetch_proven_payload(&mut self, slot: u64) -> SlotPayload {
        while self.session.saved_slot.get() < slot {
            self.wait_for_retry(0.1).await;
        }
        match self.retry_request(Request::Certificate { slot }).await.0 {
            Response::Records(records) if records[0].outcome == Outcome::Proven => {
                match self.retry_request(Request::Payload { slot }).await {
                    (Response::Payload { .. }, bytes) => SlotPayload::Retrieved(bytes),
                    _ => SlotPayload::Expired,
                }
            }
            _ => SlotPayload::NotProven,
        }
    }
}

/// Returns the response if it is final: a success, or an expiry that the node's saved slot confirms.
async fn send_attempt(session: Rc<Session>, client: u32, node: u32, request: Request) -> Option<(Response, Bytes)> {
    let (response, body) = session.send_request(client, node, request.clone()).await;
    let is_final = match (request, &response) {
        (_, Response::Records(_) | Response::Payload { .. }) => true,
        (Request::Payload { slot }, Response::Error { code, .. }) if code == "payload_expired" => {
            let status = session.send_request(client, node, Request::Status).await.0;
            status.get_caught_up_slot().is_some_and(|saved_slot| session.verifier.genesis.is_expired(slot, saved_slot))
        }
        _ => false,
    };
    is_final.then_some((response, body))
}

/// The clients' own state after `slot`.
pub struct Checkpoint {
    pub slot: u64,
    pub state: State,
}

/// Verifies the certificate of each slot after `checkpoint`, and executes each proven payload. After an expired payload it
/// only verifies. `visited_slot` is the last slot that it has handled.
pub async fn execute_chain(session: Rc<Session>, seed: u64, checkpoint: &mut Checkpoint, visited_slot: &Cell<u64>) {
    let fetch_payload = |slot: u64| {
        let mut client = Client::new(FIRST_AUDITOR_ID, session.clone(), seed.wrapping_add(slot));
        async move { (slot, client.fetch_proven_payload(slot).await) }
    };
    let mut payloads = stream::iter(checkpoint.slot + 1..).map(fetch_payload).buffered(4);
    while let Some((slot, payload)) = payloads.next().await {
        visited_slot.set(slot);
        if slot != checkpoint.slot + 1 || matches!(payload, SlotPayload::Expired) {
            continue;
        }
        if let SlotPayload::Retrieved(payload) = payload {
            let transfers = checkpoint.state.execute_payload(slot, &payload);
            session.append_entry(&Entry::Execution { slot, post_state: checkpoint.state.compute_root(), transfers });
        }
        checkpoint.slot = slot;
    }
}

/// Asks every node until it is caught up and has returned the records up to `final_slot`, and fetches every proven
/// payload that has not expired.
pub async fn run_final_audit(session: Rc<Session>, seed: u64, final_slot: u64) {
    session.append_entry(&Entry::FinalAudit { slot: final_slot });
    let create_client = |index: u64| Client::new(FIRST_AUDITOR_ID + 1, session.clone(), seed.wrapping_add(index));
    let audit_node = async |node: u32| {
        let (mut client, mut from) = (create_client(node.into()), 1);
        while client.send_request(node, Request::Status).await.get_caught_up_slot() < Some(final_slot) {
            client.wait_for_retry(0.3).await;
        }
        while from <= final_slot {
            let limit = RANGE_LIMIT.min(final_slot - from + 1);
            match client.send_request(node, Request::Range { from, limit }).await {
                Response::Records(records) if !records.is_empty() => from += records.len() as u64,
                _ => client.wait_for_retry(0.3).await,
            }
        }
    };
    let audit_payload = async |slot: u64| drop(create_client(slot).fetch_proven_payload(slot).await);
    let nodes = stream::iter(0..session.transport.addresses.len() as u32);
    tokio::join!(
        nodes.for_each_concurrent(CONCURRENT_NODE_COUNT, &audit_node),
        stream::iter(1..=final_slot).for_each_concurrent(CONCURRENT_PAYLOAD_COUNT, &audit_payload),
    );
}
