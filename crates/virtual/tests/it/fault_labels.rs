//! The `fault` column of `slots.csv`.

use crate::common::{create_scenario, format_fault};
use slotsim_virtual::{RunOptions, run_in_memory};

#[test]
fn fault_column_names_the_faults_of_the_saved_builder() {
    let faults = format_fault("clock-offset", "1-40", "validators = 'all'\nbuilders = 'all'\namount = '-150%'")
        + &format_fault("invalid-proof", "1-40", "builders = '0'");
    let rows = run_in_memory(&create_scenario(1, 10, &faults), RunOptions::default()).unwrap().rows;
    assert!([0, 1].iter().all(|&builder| rows.iter().any(|row| row.builder == Some(builder))));
    for row in rows.iter().filter(|row| row.builder.is_some()) {
        assert_eq!(row.fault.contains("invalid-proof"), row.builder == Some(0), "wrong fault label: {row:?}");
    }
}
