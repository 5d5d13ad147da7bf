//! Clients that send malformed requests, stall, or send bursts.

use super::Client;
use crate::{
    Request, Response,
    session::{REQUEST_TIMEOUT, get_time_us},
};
use futures_util::future::join_all;
use std::io;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWriteExt},
    net::{TcpSocket, TcpStream},
};

const STALLED_DOWNLOAD_COUNT: usize = 12;
/// Small, so that the kernel does not accept a stalled download on the client's behalf.
const RECEIVE_BUFFER_BYTES: u32 = 4096;
const MAX_ERROR_BYTES: u64 = 1024;

fn format_get(path: &str) -> String {
    format!("GET {path} HTTP/1.1\r\nHost: node\r\n\r\n")
}

fn format_post(content_length: usize, body: &str) -> String {
    format!("POST /v1/transactions HTTP/1.1\r\nHost: node\r\nContent-Length: {content_length}\r\n\r\n{body}")
}

/// Returns the name, the text and the expected statuses of each malformed request. A recovering node may answer 503.
fn list_malformed_requests() -> Vec<(&'static str, String, &'static [u16])> {
    let max_slot = u64::MAX;
    vec![
        ("record 2^64-1", format_get(&format!("/v1/slots/{max_slot}")), &[404, 503]),
        ("payload 2^64-1", format_get(&format!("/v1/slots/{max_slot}/payload")), &[404, 503]),
        ("proof 2^64-1", format_get(&format!("/v1/slots/{max_slot}/proof")), &[404, 503]),
        ("certificate 2^64-1", format_get(&format!("/v1/slots/{max_slot}/certificate")), &[404, 503]),
        ("range 2^64-1", format_get(&format!("/v1/slots?from={max_slot}&limit=1000")), &[404, 503]),
        ("record 2^64", format_get("/v1/slots/18446744073709551616"), &[400]),
        ("record 0", format_get("/v1/slots/0"), &[404]),
        ("record -1", format_get("/v1/slots/-1"), &[400]),
        ("limit 2^64-1", format_get(&format!("/v1/slots?limit={max_slot}")), &[400]),
        ("event id text", "GET /v1/events HTTP/1.1\r\nLast-Event-ID: x\r\n\r\n".into(), &[400]),
        ("event id 2^64-1", format!("GET /v1/events HTTP/1.1\r\nLast-Event-ID: {max_slot}\r\n\r\n"), &[200, 503]),
        ("not HTTP", "\0\u{1}\u{2} not HTTP\r\n\r\n".into(), &[400]),
        ("long head", format_get(&format!("/{}", "a".repeat(20_000))), &[414, 431]),
        ("invalid JSON", format_post(5, "{\"a\":"), &[400, 404, 503]),
        ("truncated body", format_post(100, "{"), &[404, 408, 503]),
    ]
}

/// Returns whether the rest of a response has the error `overloaded`.
async fn is_overloaded_response(stream: impl AsyncRead + Unpin) -> bool {
    let mut bytes = Vec::new();
    let _ = tokio::time::timeout(REQUEST_TIMEOUT, stream.take(MAX_ERROR_BYTES).read_to_end(&mut bytes)).await;
    String::from_utf8_lossy(&bytes).contains(r#""error":"overloaded""#)
}

impl Client {
    pub(super) async fn send_faulty_requests(mut self) {
        let malformed_requests = list_malformed_requests();
        // Only one client in 1,000 sends bursts and stalls downloads: a burst of 2 MB payloads is 600 MB.
        let is_heavy = self.id % 1000 < 20;
        for round in 0u64.. {
            self.sleep_slots(2.0).await;
            let node = self.draw_node();
            match round % 6 {
                2 if is_heavy => self.send_burst(node).await,
                5 if is_heavy => self.stall_downloads(node).await,
                3 => {
                    let texts = ["GET /v1/sta".into(), format_get("/v1/events")];
                    let _connections = join_all(texts.iter().map(|text| self.send_text(node, text))).await;
                    self.sleep_slots(3.0).await;
                }
                _ => {
                    let (name, text, statuses) = &malformed_requests[self.random.usize(..malformed_requests.len())];
                    self.send_malformed_request(node, name, text, statuses).await;
                }
            }
        }
    }

    async fn send_text(&self, node: u32, text: &str) -> io::Result<TcpStream> {
        let address = self.session.transport.get_address(node).map_err(io::Error::other)?;
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
        let mut stream = socket.connect(address).await?;
        stream.write_all(text.as_bytes()).await?;
        Ok(stream)
    }

    async fn send_malformed_request(&self, node: u32, name: &str, text: &str, expected_statuses: &[u16]) {
        let start_us = get_time_us();
        let exchange = async {
            let (mut stream, mut status_line) = (self.send_text(node, text).await?, [0; "HTTP/1.1 200".len()]);
            stream.read_exact(&mut status_line).await?;
            io::Result::Ok((String::from_utf8_lossy(&status_line["HTTP/1.1 ".len()..]).parse().unwrap_or(0), stream))
        };
        let response = match tokio::time::timeout(REQUEST_TIMEOUT, exchange).await {
            Ok(Ok((status, stream))) => {
                let is_refused = !expected_statuses.contains(&status) && is_overloaded_response(stream).await;
                Response::Error {
                    status,
                    code: if is_refused { "overloaded" } else { "" }.into(),
                    message: String::new(),
                }
            }
            Ok(Err(_)) => Response::Disconnected,
            Err(_) => Response::TimedOut,
        };
        let request = Request::Malformed { name: name.into(), expected_statuses: expected_statuses.into() };
        self.append_operation(node, start_us, request, response);
    }

    /// Requests distinct payloads and reads none, then fetches another one from the same node.
    async fn stall_downloads(&mut self, node: u32) {
        let slots: Vec<u64> =
            self.session.proven_slots.borrow().iter().rev().take(STALLED_DOWNLOAD_COUNT + 1).copied().collect();
        let Some((&slot, stalled_slots)) = slots.split_last() else { return };
        let texts: Vec<_> = stalled_slots.iter().map(|slot| format_get(&format!("/v1/slots/{slot}/payload"))).collect();
        let _connections = join_all(texts.iter().map(|text| self.send_text(node, text))).await;
        self.sleep_slots(1.0).await;
        self.send_request(node, Request::Payload { slot }).await;
    }
}
