//! True time, measured from genesis. A node's own clock adds its modelled error to it.

use crate::sys;
use slotsim_clock::{ClockTable, get_boot_time, get_monotonic_time};
use slotsim_types::{Config, Nanos, Slot};
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

/// The start of slot 0 on the host's clock. It is shared, so that a correction reaches every thread.
static GENESIS_UNIX_TIME: AtomicI64 = AtomicI64::new(0);

/// The source of true time.
#[derive(Clone, Debug)]
pub enum Clock {
    /// The system clock. An input's timestamp is at least the time at which it really became available.
    Wall,
    /// The protocol clock. Every timestamp is the model's, and the clock waits until the input has been handled.
    Protocol(Arc<ClockTable>),
}

impl Clock {
    pub fn get_time(&self) -> Nanos {
        match self {
            Clock::Wall => convert_from_unix(sys::get_unix_time()),
            Clock::Protocol(table) => table.get_time(),
        }
    }

    /// Returns false if the run may have gone on without this node's host.
    pub fn is_current(&self) -> bool {
        match self {
            Clock::Wall => true,
            Clock::Protocol(table) => table.has_lease(get_boot_time()),
        }
    }

    /// Returns the wall time since the clock reached `slot`; `None` if that was too long ago.
    pub fn measure_wall_time_since(&self, config: &Config, slot: Slot) -> Option<Nanos> {
        match self {
            Clock::Wall => Some(self.get_time() - config.get_slot_start(slot)),
            Clock::Protocol(table) => table.find_slot_start(slot).map(|start| get_monotonic_time() - start),
        }
    }

    /// Returns when something happened that the model puts at `modelled_time`, and `get_actual_time` on the wall clock.
    pub fn select_time(&self, modelled_time: Nanos, get_actual_time: impl FnOnce() -> Nanos) -> Nanos {
        match self {
            Clock::Wall => get_actual_time(),
            Clock::Protocol(_) => modelled_time,
        }
    }
}

/// Starts or corrects the wall clock.
pub fn set_genesis(genesis_unix_time: Nanos) {
    GENESIS_UNIX_TIME.store(genesis_unix_time, Ordering::Relaxed);
}

pub fn convert_from_unix(unix_time: Nanos) -> Nanos {
    unix_time - GENESIS_UNIX_TIME.load(Ordering::Relaxed)
}

pub fn convert_to_unix(time: Nanos) -> Nanos {
    time.saturating_add(GENESIS_UNIX_TIME.load(Ordering::Relaxed))
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use slotsim_types::SECOND;

    use super::*;

    const HOUR: Nanos = 3600 * SECOND;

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
        for (lease_end, expected) in [(get_monotonic_time() + HOUR, false), (get_boot_time() + HOUR, true)] {
            table.set_lease_end(lease_end);
            assert_eq!(Clock::Protocol(table.clone()).is_current(), expected);
        }
    }
}
