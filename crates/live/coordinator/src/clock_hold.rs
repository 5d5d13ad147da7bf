//! Lets a test keep the protocol clock from passing a slot, so that a fault injection cannot come too late.

use std::ffi::OsString;
use std::sync::LazyLock;

use slotsim_scenario::Scenario;
use slotsim_types::Slot;

/// The path of a file. While it exists, the clock stops at the start of the slot whose number it holds, or of the
/// scenario's last slot if it is empty. The nodes see a checker that lags.
static HOLD_PATH: LazyLock<Option<OsString>> = LazyLock::new(|| std::env::var_os("SLOTSIM_CLOCK_HOLD"));

pub fn read_held_slot(scenario: &Scenario) -> Option<Slot> {
    let text = std::fs::read_to_string(HOLD_PATH.as_ref()?).ok()?;
    Some(Slot(text.parse().unwrap_or(scenario.get_slot_count())))
}
