//! The first bytes of a connection.

/// A magic number, then the protocol version.
pub type Greeting = [u8; 8];

pub const REQUEST_GREETING: Greeting = *b"slothst\x08";
pub const MESH_GREETING: Greeting = *b"slotmsh\x03";
