//! The two-level overlay that carries announcements to validators and their attestations back.
//!
//! Validators form about sqrt(N) [`Groups`]. An origin's [`Broadcast`] reaches a group through a relay, whose
//! [`Batcher`] aggregates the members' answers for the origin's [`Collector`]. Any member can relay and the role needs
//! no prior state, so the origin replaces a silent relay after one timeout, and in the end addresses members directly.

mod batcher;
mod broadcast;
mod collector;
mod groups;

pub use batcher::Batcher;
pub use broadcast::{Broadcast, FIRST_RETRY_TIMEOUT_COUNT, RELAY_GROWTH_FACTOR};
pub use collector::Collector;
pub use groups::Groups;
