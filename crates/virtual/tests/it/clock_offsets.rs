//! Labels and figures under `clock-offset`.

use crate::common::{create_scenario, format_fault};
use slotsim_results::{SlotRow, Summary};

fn run_faults(faults: &[(&str, &str, &str)]) -> (Summary, Vec<SlotRow>) {
    let faults: String = faults.iter().map(|(kind, slots, parameters)| format_fault(kind, slots, parameters)).collect();
    let outcome = slotsim_virtual::run_in_memory(&create_scenario(1, 7, &faults), Default::default()).unwrap();
    (outcome.summary, outcome.rows)
}

const ALL_CLOCKS_AHEAD: &str = "validators = 'all'\nbuilders = 'all'\namount = '9s'";

#[test]
fn slot_that_is_saved_before_it_begins_has_its_fault_label_and_traffic() {
    let (summary, rows) = run_faults(&[("clock-offset", "1-40", ALL_CLOCKS_AHEAD)]);
    for row in rows {
        assert!(row.fault == "clock-offset" && row.bytes > 0, "{row:?}");
    }
    assert_eq!(summary.slots.fault_free.slot_count, 0);
}

#[test]
fn rows_have_every_time_to_save_of_the_summary_if_all_clocks_are_ahead() {
    let (summary, rows) = run_faults(&[
        ("clock-offset", "6-21", ALL_CLOCKS_AHEAD),
        ("crash", "15-21", "validators = '0'"),
        ("partition", "22-25", "groups = [{ validators = '0' }]"),
    ]);
    let row_max_ms = rows.iter().filter_map(|row| row.time_to_save_max_ms).reduce(f64::max);
    assert!(row_max_ms > Some(0.0));
    assert_eq!(summary.time_to_save_ms.and_then(|times| times.max), row_max_ms);
}

#[test]
fn clock_offset_is_no_delay() {
    for parameters in ["validators = '0'\namount = '400ms'", ALL_CLOCKS_AHEAD] {
        let bound = run_faults(&[("clock-offset", "1-40", parameters)]).0.slots.delay_bound;
        for delay in [&bound.payload, &bound.proof] {
            assert!((5.0..bound.bound_ms).contains(&delay.max_ms.unwrap()), "{parameters}: {bound:?}");
        }
    }
}

#[test]
fn clock_that_is_behind_hides_no_delay() {
    let (_, rows) = run_faults(&[
        ("clock-offset", "1-40", "validators = '0'\namount = '-400ms'"),
        ("delay", "1-40", "groups = [{ validators = '0' }]\namount = '400ms'"),
    ]);
    for row in rows.iter().filter(|row| row.block_id.is_some()) {
        assert!(row.payload_delay_ms > Some(395.0) && row.proof_delay_ms > Some(395.0), "{row:?}");
    }
}

#[test]
fn clock_that_is_behind_exceeds_the_bound_only_beside_a_delay() {
    for (protocol, nodes) in [
        ("", "validators = '0'"),
        ("availability = 'sampling'\nsample_count = 4", "validators = '0'"),
        ("observations = 'always'", "validators = 'all'\nbuilders = 'all'"),
    ] {
        let offset = format_fault("clock-offset", "1-40", &format!("{nodes}\namount = '-400ms'"));
        let delay = format_fault("delay", "1-40", "groups = [{ validators = '0' }]\namount = '350ms'");
        for delay in ["", &delay] {
            let scenario = create_scenario(1, 7, &format!("[protocol]\n{protocol}\n{offset}{delay}"));
            let bound =
                slotsim_virtual::run_in_memory(&scenario, Default::default()).unwrap().summary.slots.delay_bound;
            assert_eq!(bound.exceeded, !delay.is_empty(), "{protocol}: {bound:?}");
        }
    }
}

#[test]
fn clock_that_is_ahead_exceeds_the_bound_only_beside_a_delay() {
    for (protocol, clocks) in [
        ("observations = 'always'", "validators = '0-1'\namount = '400ms'"),
        ("observations = 'always'", "validators = 'all'\nbuilders = 'all'\namount = '400ms'"),
        ("availability = 'sampling'\nsample_count = 4", "validators = '1'\namount = '880ms'"),
    ] {
        let offset = format_fault("clock-offset", "1-40", clocks);
        let delay = format_fault("delay", "1-40", "groups = [{ validators = '0' }]\namount = '350ms'");
        for delay in ["", &delay] {
            let scenario = create_scenario(1, 7, &format!("[protocol]\n{protocol}\n{offset}{delay}"));
            let bound =
                slotsim_virtual::run_in_memory(&scenario, Default::default()).unwrap().summary.slots.delay_bound;
            assert_eq!(bound.exceeded, !delay.is_empty(), "{protocol}, {clocks}: {bound:?}");
        }
    }
}

#[test]
fn fast_clock_does_not_hide_the_missing_payload_of_a_clock_with_a_lower_offset() {
    let faults = [
        format_fault("loss", "1-40", "groups = [{ validators = '0-0' }]\namount = '100%'"),
        format_fault("clock-offset", "1-40", "validators = '0-0'\namount = '1ms'"),
        format_fault("clock-offset", "1-40", "validators = '1-1'\namount = '880ms'"),
    ];
    let settings = format!("[protocol]\navailability = 'sampling'\nsample_count = 4\n{}", faults.concat());
    let rows = slotsim_virtual::run_in_memory(&create_scenario(1, 10, &settings), Default::default()).unwrap().rows;
    let slot_count = rows.iter().filter(|row| row.payload_delay_ms > Some(500.0)).count();
    assert!(slot_count >= 20, "the payload is delayed in {slot_count} slots");
}

/// Returns the `payload_delay_ms` of slot 10 under `sampling`. The clock of validator 0 is behind by `amount` from slot 6 on,
/// and is corrected after `duration`.
fn measure_delay_at_correction(amount: &str, duration: &str, other_fault: &str) -> f64 {
    let keys = format!("validators = '0-0'\namount = '-{amount}'\nduration = '{duration}'");
    let offset = format_fault("clock-offset", "6-10", &keys);
    let settings = format!("[protocol]\navailability = 'sampling'\nsample_count = 4\n{offset}{other_fault}");
    let rows = slotsim_virtual::run_in_memory(&create_scenario(1, 10, &settings), Default::default()).unwrap().rows;
    rows[9].payload_delay_ms.unwrap()
}

#[test]
fn correction_of_a_slow_clock_is_no_delay_of_samples() {
    // The step skips the whole time for the samples of slot 10, or its first part.
    for duration in ["500%", "450%"] {
        let delay_ms = measure_delay_at_correction("100%", duration, "");
        assert!(delay_ms < 150.0, "duration = {duration}: {delay_ms} ms");
    }
}

#[test]
fn correction_of_a_slow_clock_hides_no_delay_of_samples() {
    // The samples are missing for the 660 ms that the step leaves of the 900 ms until the deadline.
    let delay = format_fault("delay", "10", "groups = [{ validators = '0-0' }]\namount = '400ms'");
    let delay_ms = measure_delay_at_correction("20%", "430%", &delay);
    assert!((600.0..=660.0).contains(&delay_ms), "{delay_ms} ms");
}

/// Returns the `payload_delay_ms` of each of 14 slots under `sampling` with `faults`.
fn list_sample_delays(faults: &str) -> Vec<Option<f64>> {
    let settings = format!("[protocol]\navailability = 'sampling'\nsample_count = 4\n{faults}");
    let rows = slotsim_virtual::run_in_memory(&create_scenario(1, 14, &settings), Default::default()).unwrap().rows;
    rows.iter().map(|row| row.payload_delay_ms).collect()
}

#[test]
fn later_clock_fault_hides_no_delay_of_samples() {
    let delay = format_fault("delay", "10", "groups = [{ validators = '0-0' }]\namount = '500ms'");
    for (slots, keys) in [
        ("12", "amount = '-10s'"),
        ("11", "amount = '-200%'"),
        ("10", "amount = '-100%'\noffset = '80%'\nduration = '10%'"),
    ] {
        let offset = format_fault("clock-offset", slots, &format!("validators = '0-0'\n{keys}"));
        let delay_ms = list_sample_delays(&format!("{delay}{offset}"))[9];
        assert!(delay_ms > Some(850.0), "{keys}: {delay_ms:?} ms");
    }
}

#[test]
fn clock_over_a_slot_behind_is_no_delay_of_samples() {
    for (slots, keys) in [("6-8", "amount = '-150%'\nduration = '215%'"), ("5-9", "amount = '-110%'")] {
        let delays = list_sample_delays(&format_fault("clock-offset", slots, &format!("validators = '1-1'\n{keys}")));
        assert!(delays[7].is_some() && delays.iter().all(|&delay| delay < Some(300.0)), "{keys}: {delays:?}");
    }
}
