//! The transport of a run's connections, and what a node's timeouts must allow for it.

use serde::{Deserialize, Serialize};

/// A paused node drops later messages once it keeps this many bytes, or [`crate::MAX_HELD_INPUT_COUNT`] inputs.
pub const MAX_HELD_BYTES: usize = 64 << 20;

/// The size of a full TCP packet, with its headers.
pub const PACKET_BYTES: u64 = 1500;

/// The data bytes of a TCP segment in a packet of [`PACKET_BYTES`], with IPv4 and timestamps.
pub const SEGMENT_BYTES: u32 = 1448;

/// The congestion window of a new connection: ten segments (RFC 6928).
pub const INITIAL_WINDOW_BYTES: u32 = 10 * SEGMENT_BYTES;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum TransportModel {
    /// No congestion window, packet headers or packet loss. Files that name no transport have this one.
    #[default]
    Ideal,
    /// Slow start on a new connection, and again after idle time, as Linux does by default.
    Tcp,
    /// Slow start on a new connection only, as Linux does with `tcp_slow_start_after_idle = 0`.
    TcpWarm,
    /// No link model: the hosts' own network and kernel TCP decide every delay. Timeouts are those of `Tcp`.
    Host,
}

/// The algorithm that sizes the congestion window of every connection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum CongestionControl {
    /// Files that name no algorithm have this one.
    #[default]
    Reno,
    Cubic,
    Bbr,
}

impl CongestionControl {
    /// Returns the value of Linux's `TCP_CONGESTION` socket option.
    pub fn get_kernel_name(self) -> &'static str {
        match self {
            CongestionControl::Reno => "reno",
            CongestionControl::Cubic => "cubic",
            CongestionControl::Bbr => "bbr",
        }
    }
}

impl TransportModel {
    pub fn is_ideal(&self) -> bool {
        *self == TransportModel::Ideal
    }

    /// Returns the data bytes of a packet of [`PACKET_BYTES`].
    pub fn get_packet_data_bytes(self) -> u64 {
        if self.is_ideal() { PACKET_BYTES } else { SEGMENT_BYTES.into() }
    }

    /// Returns the round trips for which the last of `byte_count` bytes waits on a connection with the initial window.
    pub fn count_slow_start_rounds(self, byte_count: u64) -> u32 {
        if self.is_ideal() { 0 } else { byte_count.div_ceil(INITIAL_WINDOW_BYTES.into()).max(1).ilog2() }
    }
}
