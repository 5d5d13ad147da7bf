//! Durations, and instants on the clocks of a run.
//!
//! An instant plus or minus a duration is an instant, and the difference of two instants on one clock is a duration.
//!
//! ```
//! use slotsim_types::{NodeTime, ProtocolTime, SECOND};
//! let (arrival, deadline) = (ProtocolTime::ZERO + SECOND, NodeTime::ZERO + 3 * SECOND);
//! assert_eq!(deadline - arrival.to_node_time(SECOND), SECOND);
//! ```
//!
//! Instants on different clocks do not mix without a conversion:
//!
//! ```compile_fail,E0277
//! use slotsim_types::{NodeTime, ProtocolTime, SECOND};
//! let (arrival, deadline) = (ProtocolTime::ZERO + SECOND, NodeTime::ZERO + 3 * SECOND);
//! assert_eq!(deadline - arrival, SECOND);
//! ```

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use slotsim_state::{LoadResult, Loader, Saveable, Saver};
use std::marker::PhantomData;
use std::sync::atomic::{AtomicI64, Ordering};
use std::{fmt, ops};

/// A duration in nanoseconds. It may be negative.
pub type Nanos = i64;

pub const MICROSECOND: Nanos = 1_000;
pub const MILLISECOND: Nanos = 1_000_000;
pub const SECOND: Nanos = 1_000_000_000;

/// The true time of a run, from the start of slot 0. Engines, links, the fault schedule and results use it.
pub type ProtocolTime = Time<ProtocolTimeBase>;
/// A reading of one node's clock, which is protocol time plus that clock's error. Nodes know no other time.
pub type NodeTime = Time<NodeTimeBase>;
/// A reading of a host's `CLOCK_MONOTONIC`. Unix time is [`std::time::SystemTime`], on which no schedule depends.
pub type MonotonicTime = Time<MonotonicTimeBase>;
/// A reading of a host's `CLOCK_BOOTTIME`, which also counts a suspension of the machine. Leases use it.
pub type BootTime = Time<BootTimeBase>;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ProtocolTimeBase;
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct NodeTimeBase;
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct MonotonicTimeBase;
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BootTimeBase;

/// A time base in which slot 0 starts at zero, so that its instants have slots and deadlines.
pub trait SlotTimeBase {}
impl SlotTimeBase for ProtocolTimeBase {}
impl SlotTimeBase for NodeTimeBase {}

/// An instant in time base `B`. It is serialized and printed as its nanoseconds since that base's zero.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(transparent)]
#[repr(transparent)]
pub struct Time<B>(i64, PhantomData<B>);

impl<B> Time<B> {
    pub const MIN: Self = Self::from_nanos(i64::MIN);
    pub const ZERO: Self = Self::from_nanos(0);
    pub const MAX: Self = Self::from_nanos(i64::MAX);

    pub const fn from_nanos(nanos_since_zero: Nanos) -> Self {
        Time(nanos_since_zero, PhantomData)
    }

    /// Returns the duration since [`Time::ZERO`].
    pub const fn as_nanos(self) -> Nanos {
        self.0
    }

    pub const fn saturating_add(self, duration: Nanos) -> Self {
        Self::from_nanos(self.0.saturating_add(duration))
    }

    pub const fn saturating_sub(self, duration: Nanos) -> Self {
        Self::from_nanos(self.0.saturating_sub(duration))
    }

    /// Returns the latest multiple of `interval` that is not after this time.
    pub const fn round_down(self, interval: Nanos) -> Self {
        Self::from_nanos(self.0 - self.0.rem_euclid(interval))
    }

    pub const fn midpoint(self, other: Self) -> Self {
        Self::from_nanos(self.0.midpoint(other.0))
    }

    pub const fn abs_diff(self, other: Self) -> u64 {
        self.0.abs_diff(other.0)
    }

    /// Returns `self - other`, saturating at the limits of [`Nanos`].
    pub const fn signed_duration_since(self, other: Self) -> Nanos {
        self.0.saturating_sub(other.0)
    }
}

impl ProtocolTime {
    /// Returns the reading at this time of a clock that is `clock_offset` ahead.
    #[inline]
    pub const fn to_node_time(self, clock_offset: Nanos) -> NodeTime {
        Time::from_nanos(self.0 + clock_offset)
    }

    /// Returns the reading at this time of a monotonic clock that read `genesis` at the start of slot 0.
    #[inline]
    pub const fn to_monotonic_time(self, genesis: MonotonicTime) -> MonotonicTime {
        genesis.saturating_add(self.0)
    }
}

impl NodeTime {
    /// The inverse of [`ProtocolTime::to_node_time`].
    #[inline]
    pub const fn to_protocol_time(self, clock_offset: Nanos) -> ProtocolTime {
        Time::from_nanos(self.0.saturating_sub(clock_offset))
    }
}

impl MonotonicTime {
    /// The inverse of [`ProtocolTime::to_monotonic_time`].
    #[inline]
    pub const fn to_protocol_time(self, genesis: MonotonicTime) -> ProtocolTime {
        Time::from_nanos(self.signed_duration_since(genesis))
    }
}

impl<B> ops::Add<Nanos> for Time<B> {
    type Output = Self;

    fn add(self, duration: Nanos) -> Self {
        Self::from_nanos(self.0 + duration)
    }
}

impl<B> ops::AddAssign<Nanos> for Time<B> {
    fn add_assign(&mut self, duration: Nanos) {
        self.0 += duration;
    }
}

impl<B> ops::Sub<Nanos> for Time<B> {
    type Output = Self;

    fn sub(self, duration: Nanos) -> Self {
        Self::from_nanos(self.0 - duration)
    }
}

impl<B> ops::Sub for Time<B> {
    type Output = Nanos;

    fn sub(self, other: Self) -> Nanos {
        self.0 - other.0
    }
}

impl<B> Saveable for Time<B> {
    fn save_state(&self, saver: &mut Saver) {
        self.0.save_state(saver);
    }

    fn load_state(loader: &mut Loader) -> LoadResult<Self> {
        loader.load_value().map(Self::from_nanos)
    }
}

impl<B> fmt::Debug for Time<B> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Debug::fmt(&self.0, formatter)
    }
}

impl<B> fmt::Display for Time<B> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(&self.0, formatter)
    }
}

/// An instant that threads share. It has the layout and the methods of [`AtomicI64`].
#[derive(Default)]
#[repr(transparent)]
pub struct AtomicTime<B>(AtomicI64, PhantomData<B>);

pub type AtomicProtocolTime = AtomicTime<ProtocolTimeBase>;
pub type AtomicMonotonicTime = AtomicTime<MonotonicTimeBase>;
pub type AtomicBootTime = AtomicTime<BootTimeBase>;

impl<B> AtomicTime<B> {
    pub const fn new(time: Time<B>) -> Self {
        AtomicTime(AtomicI64::new(time.0), PhantomData)
    }

    pub fn load(&self, ordering: Ordering) -> Time<B> {
        Time::from_nanos(self.0.load(ordering))
    }

    pub fn store(&self, time: Time<B>, ordering: Ordering) {
        self.0.store(time.0, ordering);
    }

    pub fn fetch_max(&self, time: Time<B>, ordering: Ordering) -> Time<B> {
        Time::from_nanos(self.0.fetch_max(time.0, ordering))
    }
}
