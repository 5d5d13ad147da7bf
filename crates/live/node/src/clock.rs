//! True time, measured from genesis. A node's own clock adds its modelled error to it.

use slotsim_clock::{ClockTable, get_boot_time, get_monotonic_time};
use slotsim_types::{AtomicMonotonicTime, AtomicProtocolTime, Config, MonotonicTime, Nanos, ProtocolTime, Slot};
use std::sync::Arc;
use std::sync::atomic::Ordering;

/// The start of slot 0 on the host's monotonic clock. It is shared, so that a correction reaches every thread.
/// Until the start it is in the far future, so that no earlier reading raises [`MAX_WALL_TIME`].
static GENESIS_MONOTONIC_TIME: AtomicMonotonicTime =
    AtomicMonotonicTime::new(MonotonicTime::from_nanos(Nanos::MAX / 2));

/// The highest reading of the wall clock, which a correction must not take back.
static MAX_WALL_TIME: AtomicProtocolTime = AtomicProtocolTime::new(ProtocolTime::MIN);

/// The source of true time.
#[derive(Clone, Debug)]
pub enum Clock {
    /// The monotonic clock. An input's timestamp is at least the time at which it really became available.
    Wall,
    /// The protocol clock. Every timestamp is the model's, and the clock waits until the input has been handled.
    Protocol(Arc<ClockTable>),
}

impl Clock {
    pub fn get_time(&self) -> ProtocolTime {
        match self {
            Clock::Wall => {
                let time = convert_from_monotonic(get_monotonic_time());
                MAX_WALL_TIME.fetch_max(time, Ordering::Relaxed).max(time)
            }
            Clock::Protocol(table) => table.get_time(),
        }
    }

    /// Like [`Clock::get_time`], but during a replay it does not read the end of that replay yet.
    pub fn get_reached_time(&self) -> ProtocolTime {
        match self {
            Clock::Wall => self.get_time(),
            Clock::Protocol(table) => table.get_reached_time(),
        }
    }

    /// Returns false if the run may have gone on without this node's host.
    pub fn is_current(&self) -> bool {
        match self {
            Clock::Wall => true,
            Clock::Protocol(table) => table.has_lease(get_boot_time()),
        }
    }

    /// See [`ClockTable::get_save_time`].
    pub fn is_save_time(&self, time: ProtocolTime) -> bool {
        matches!(self, Clock::Protocol(table) if time > ProtocolTime::ZERO && table.get_save_time() == time)
    }

    /// Returns the wall time since the clock reached `slot`; `None` if that was too long ago.
    pub fn measure_wall_time_since(&self, config: &Config, slot: Slot) -> Option<Nanos> {
        match self {
            Clock::Wall => Some(self.get_time() - config.get_slot_start(slot)),
            Clock::Protocol(table) => table.find_slot_start(slot).map(|start| get_monotonic_time() - start),
        }
    }
}

/// Starts or corrects the wall clock.
pub fn set_genesis(genesis_monotonic_time: MonotonicTime) {
    GENESIS_MONOTONIC_TIME.store(genesis_monotonic_time, Ordering::Relaxed);
}

pub fn convert_from_monotonic(monotonic_time: MonotonicTime) -> ProtocolTime {
    monotonic_time.to_protocol_time(GENESIS_MONOTONIC_TIME.load(Ordering::Relaxed))
}

pub fn convert_to_monotonic(time: ProtocolTime) -> MonotonicTime {
    time.to_monotonic_time(GENESIS_MONOTONIC_TIME.load(Ordering::Relaxed))
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use slotsim_types::{BootTime, SECOND};

    use super::*;

    const HOUR: Nanos = 3600 * SECOND;

    /// A step of the system clock leaves `CLOCK_MONOTONIC` unchanged, so no handler runs at a time that a correction takes back.
    #[test]
    fn wall_clock_follows_the_monotonic_clock_and_never_decreases() {
        let started_at = get_monotonic_time();
        set_genesis(started_at - HOUR);
        let time = Clock::Wall.get_time();
        assert!((HOUR..=HOUR + (get_monotonic_time() - started_at)).contains(&time.as_nanos()), "{time}");
        set_genesis(started_at);
        assert_eq!(Clock::Wall.get_time(), time);
    }

    /// A time namespace puts `CLOCK_BOOTTIME` a day ahead of `CLOCK_MONOTONIC`, as a suspension of that length does.
    #[test]
    #[ignore = "needs root"]
    fn lease_expires_during_a_suspension_of_the_machine() {
        const CHILD_VARIABLE: &str = "SLOTSIM_TEST_IS_IN_TIME_NAMESPACE";
        if std::env::var_os(CHILD_VARIABLE).is_none() {
            let mut command = Command::new("unshare");
            command.args(["--time", "--boottime", "86400", "--fork"]).arg(std::env::current_exe().unwrap());
            command.args(["--ignored", "lease_expires_during_a_suspension_of_the_machine"]);
            let output = command.env(CHILD_VARIABLE, "1").output().unwrap();
            assert!(String::from_utf8_lossy(&output.stdout).contains("ok. 1 passed"), "{output:?}");
            return;
        }
        let table = Arc::new(ClockTable::create().unwrap());
        for (lease_end, expected) in
            [(BootTime::from_nanos(get_monotonic_time().as_nanos()) + HOUR, false), (get_boot_time() + HOUR, true)]
        {
            table.set_lease_end(lease_end);
            assert_eq!(Clock::Protocol(table.clone()).is_current(), expected);
        }
    }
}
