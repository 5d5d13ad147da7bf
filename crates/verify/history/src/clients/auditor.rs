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
/// The target interval between two readings of the run's clock, in slots of that clock.
const CLOCK_INTERVAL_SLOTS: f64 = 0.5;
const MIN_CLOCK_DELAY: Duration = Duration::from_millis(1);
/// Shorter than the default `--idle-timeout`, which the other clients may sleep through if slots are long.
const MAX_CLOCK_DELAY: Duration = Duration::from_secs(6);
/// The delay grows slowly, because a fast clock that waits for its host may skip again at any time.
const MAX_CLOCK_DELAY_GROWTH: f64 = 1.25;

/// What became of the payload of one slot.
enum SlotPayload {
    Retrieved(Bytes),
    NotProven,
    /// It has expired, or the server has only records.
    Unavailable,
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
            _ if self.session.verifier.genesis.has_only_records => SlotPayload::Unavailable,
            Response::Records(records) if records[0].outcome == Outcome::Proven => {
                match self.retry_request(Request::Payload { slot }).await {
                    (Response::Payload { .. }, bytes) => SlotPayload::Retrieved(bytes),
                    _ => SlotPayload::Unavailable,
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

/// Returns the wall time until the next reading of the run's clock, which advanced by `elapsed_run_time` during `delay`.
fn compute_clock_delay(delay: Duration, elapsed_run_time: Duration, slot_duration: Duration) -> Duration {
    let interval = slot_duration.mul_f64(CLOCK_INTERVAL_SLOTS);
    let factor = interval.div_duration_f64(elapsed_run_time).min(MAX_CLOCK_DELAY_GROWTH);
    delay.mul_f64(factor).min(interval).clamp(MIN_CLOCK_DELAY, MAX_CLOCK_DELAY)
}

/// Records statuses at the pace of the run's clock, so that the checker can bound the slots of each request. The other
/// clients sleep in wall time, during which a fast clock may pass hundreds of slots.
pub async fn poll_clock(session: Rc<Session>, seed: u64) {
    let mut client = Client::new(FIRST_AUDITOR_ID + 2, session.clone(), seed);
    let (mut node, mut delay, mut previous_time_ms) = (0, MIN_CLOCK_DELAY, 0);
    loop {
        let status = client.send_request(node, Request::Status).await;
        if let Response::Status { run_time_ms: Some(time_ms), .. } = status {
            let elapsed_run_time = Duration::from_millis(time_ms.saturating_sub(previous_time_ms));
            delay = compute_clock_delay(delay, elapsed_run_time, session.get_slot_duration());
            previous_time_ms = time_ms;
            tokio::time::sleep(delay).await;
        } else {
            node = client.random.u32(..session.transport.addresses.len() as u32);
            tokio::time::sleep(MAX_RETRY_DELAY).await;
        }
    }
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
        if slot != checkpoint.slot + 1 || matches!(payload, SlotPayload::Unavailable) {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clock_delay_converges_to_half_a_slot_of_the_run_at_any_speed() {
        let mut delay = MIN_CLOCK_DELAY;
        for (speed, expected_ms) in [(1, 6000.0), (1000, 6.0), (0, 6000.0), (100_000, 1.0), (10, 600.0)] {
            for _ in 0..50 {
                delay = compute_clock_delay(delay, delay * speed, Duration::from_secs(12));
            }
            assert_eq!((delay.as_secs_f64() * 1000.0).round(), expected_ms, "speed {speed}");
        }
    }

    #[test]
    fn clock_delay_stays_below_the_idle_timeout_with_long_slots() {
        let delay = Duration::from_secs(14);
        assert!(compute_clock_delay(delay, delay, Duration::from_secs(120)) < delay);
    }
}
