//! Clients that cover everything: every proven payload and certificate, and in the end every node.

use super::Client;
use crate::{Entry, Outcome, Request, Response, payload::State, session::Session};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use std::{cell::Cell, rc::Rc};

/// Client ids from here on are auditors.
const FIRST_AUDITOR_ID: u32 = 1_000_000;
const RANGE_LIMIT: u64 = 1000;
const CONCURRENT_NODE_COUNT: usize = 128;
const CONCURRENT_PAYLOAD_COUNT: usize = 16;

impl Client {
    /// Sends `request` to uniformly random nodes until one succeeds.
    async fn retry_request(&mut self, request: Request) -> (Response, Bytes) {
        loop {
            let node = self.random.u32(..self.session.transport.addresses.len() as u32);
            // A paused node must not hold up the audit. Its operation is still recorded when it ends.
            let (session, id, request) = (self.session.clone(), self.id, request.clone());
            let task = tokio::task::spawn_local(async move { session.send_request(id, node, request).await });
            match tokio::time::timeout(self.session.get_slot_duration(), task).await {
                Ok(Ok(result @ (Response::Records(_) | Response::Payload { .. }, _))) => return result,
                _ => self.sleep_slots(0.05).await,
            }
        }
    }

    /// Returns the payload of `slot` if the slot is proven.
    async fn fetch_proven_payload(&mut self, slot: u64) -> Option<Bytes> {
        while self.session.saved_slot.get() < slot {
            self.sleep_slots(0.1).await;
        }
        match self.retry_request(Request::Certificate { slot }).await.0 {
            Response::Records(records) if records[0].outcome == Outcome::Proven => {
                Some(self.retry_request(Request::Payload { slot }).await.1)
            }
            _ => None,
        }
    }
}

/// Verifies the certificate of each slot and executes each proven payload, from slot 1 on.
pub async fn execute_chain(session: Rc<Session>, seed: u64, executed_slot: &Cell<u64>) {
    let fetch_payload = |slot: u64| {
        let mut client = Client::new(FIRST_AUDITOR_ID, session.clone(), seed.wrapping_add(slot));
        async move { (slot, client.fetch_proven_payload(slot).await) }
    };
    let (mut payloads, mut state) = (stream::iter(1..).map(fetch_payload).buffered(4), State::new_genesis());
    while let Some((slot, payload)) = payloads.next().await {
        if let Some(payload) = payload {
            let transfers = state.execute_payload(slot, &payload);
            session.append_entry(&Entry::Execution { slot, post_state: state.compute_root(), transfers });
        }
        executed_slot.set(slot);
    }
}

/// Asks every node until it is caught up and has returned the records up to `final_slot`, and fetches every proven
/// payload.
pub async fn run_final_audit(session: Rc<Session>, seed: u64, final_slot: u64) {
    session.append_entry(&Entry::FinalAudit { slot: final_slot });
    let create_client = |index: u64| Client::new(FIRST_AUDITOR_ID + 1, session.clone(), seed.wrapping_add(index));
    let audit_node = async |node: u32| {
        let (mut client, mut from) = (create_client(node.into()), 1);
        while client.send_request(node, Request::Status).await.get_caught_up_slot() < Some(final_slot) {
            client.sleep_slots(0.3).await;
        }
        while from <= final_slot {
            let limit = RANGE_LIMIT.min(final_slot - from + 1);
            match client.send_request(node, Request::Range { from, limit }).await {
                Response::Records(records) if !records.is_empty() => from += records.len() as u64,
                _ => client.sleep_slots(0.3).await,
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
