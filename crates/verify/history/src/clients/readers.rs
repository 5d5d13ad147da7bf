//! Clients that subscribe, poll and download.

use super::Client;
use crate::{
    Request, Response,
    session::{get_time_us, read_body},
};
use http_body_util::BodyExt;

/// A stream whose event exceeds this is invalid.
const MAX_EVENT_BYTES: usize = 65_536;

impl Client {
    /// Follows the event stream from slot 1, and switches node at random moments and on any failure.
    pub(super) async fn follow_events(mut self) {
        let mut last_event_id = 0;
        loop {
            let (node, switch_time) = (self.draw_node(), self.sleep_slots(4.0));
            let has_failed = tokio::select! {
                () = switch_time => false,
                (start_us, response) = self.read_stream(node, &mut last_event_id) => {
                    self.append_operation(node, start_us, Request::Event { last_event_id }, response);
                    true
                }
            };
            if has_failed {
                self.sleep_slots(0.5).await;
            }
        }
    }

    /// Records each event. When the stream fails, it returns the start time and response of that last operation.
    async fn read_stream(&self, node: u32, last_event_id: &mut u64) -> (u64, Response) {
        let mut start_us = get_time_us();
        let mut body = match self.session.transport.open_request(node, "/v1/events", Some(*last_event_id), None).await {
            Ok(response) if response.status().is_success() => response.into_body(),
            Ok(response) => return (start_us, read_body(response).await.err().unwrap_or(Response::Disconnected)),
            Err(_) => return (start_us, Response::Disconnected),
        };
        let mut buffer = String::new();
        while let Some(Ok(frame)) = body.frame().await {
            buffer += &String::from_utf8_lossy(&frame.into_data().unwrap_or_default());
            while let Some(end) = buffer.find("\n\n") {
                let event: String = buffer.drain(..end + 2).collect();
                let get_field = |name| event.lines().find_map(|line| line.strip_prefix(name)).map(str::trim);
                let Some(data) = get_field("data:") else { continue };
                let (request, id) = (Request::Event { last_event_id: *last_event_id }, get_field("id:"));
                let response = self.session.interpret_body(&request, "", data.as_bytes());
                match &response {
                    Response::Records(records) if id == Some(&records[0].slot.to_string()) => {
                        *last_event_id = records[0].slot
                    }
                    _ => return (start_us, Response::Invalid(format!("the event is {event:?}"))),
                }
                self.append_operation(node, start_us, request, response);
                start_us = get_time_us();
            }
            if buffer.len() > MAX_EVENT_BYTES {
                return (start_us, Response::Invalid(format!("an event exceeds {MAX_EVENT_BYTES} bytes")));
            }
        }
        (start_us, Response::Disconnected)
    }

    pub(super) async fn poll_records(mut self) {
        loop {
            self.sleep_slots(1.0).await;
            let request = match self.random.u8(..8) {
                0..4 => Request::Status,
                4 => Request::Latest,
                5 | 6 => Request::Record { slot: self.draw_slot() },
                _ => Request::Range { from: self.draw_slot(), limit: self.random.u64(1..=10) },
            };
            let node = self.draw_node();
            self.send_request(node, request).await;
        }
    }

    pub(super) async fn fetch_payloads(mut self) {
        loop {
            self.sleep_slots(4.0).await;
            let (node, slot) = (self.draw_node(), (self.draw_slot() - 1).max(1));
            self.send_request(node, Request::Payload { slot }).await;
        }
    }

    pub(super) async fn fetch_certificates(mut self) {
        loop {
            self.sleep_slots(2.0).await;
            let (node, slot) = (self.draw_node(), self.draw_slot());
            let request = if self.random.bool() { Request::Proof { slot } } else { Request::Certificate { slot } };
            self.send_request(node, request).await;
        }
    }
}
