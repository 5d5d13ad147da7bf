//! Authenticated, encrypted connections between the coordinator and the hosts of a live run.
//!
//! A service has one port. A connection to it opens with a plaintext greeting that selects requests ([`Client`]) or
//! the [`Mesh`], and continues in TLS 1.3, in which both ends prove that they have the run's [`ServiceKey`].

#![forbid(unsafe_code)]

mod greeting;
mod handshakes;
mod key;
mod mesh;
mod requests;
mod service;
mod tls;

pub use handshakes::MAX_HANDSHAKE_COUNT;
pub use key::{ServiceKey, generate_random_bytes};
pub use mesh::{MAX_FRAME_BYTES, Mesh, Peer, Traffic};
pub use requests::{Client, HANDSHAKE_ERROR, HostMismatch, MAX_REQUEST_BYTES};
pub use service::{serve_host_requests, serve_requests};
