//! The digest of the columns that are equal on both engines.

use crate::support::*;
use slotsim_results::*;
use slotsim_types::*;

#[test]
fn model_columns_are_all_but_host_measurements_ids_and_roots() {
    for &(name, _) in SlotRow::COLUMNS {
        let measures_host = name.contains("host_lateness") || name.starts_with("wall_") || name == "prover_cpu_ms";
        let depends_on_keys = name.ends_with("_id") || name.ends_with("_state");
        assert_eq!(is_model_column(name), !measures_host && !depends_on_keys, "{name}");
    }
    assert!(!is_model_column("unknown"));
}

#[test]
fn model_digest_changes_only_with_model_columns() {
    let expected = Run::new("ppnp").check().0;
    for (measurement, is_model_input) in [
        (Measurement::ProverCpu { slot: Slot(2), cpu_time: MILLISECOND }, false),
        (Measurement::TimerHostDelay(MILLISECOND), false),
        (Measurement::WallTimeToSave { slot: Slot(1), duration: SECOND }, false),
        (Measurement::Traffic { byte_count: 1, message_count: 1 }, true),
    ] {
        let mut run = Run::new("ppnp");
        run.add_measurement(get_time(2, 500), 0, measurement);
        let summary = run.check().0;
        assert_ne!(summary.digest, expected.digest, "{measurement:?}");
        assert_eq!(summary.model_digest != expected.model_digest, is_model_input, "{measurement:?}");
    }
}

#[test]
fn model_digest_ignores_ids_and_roots() {
    let (summary, rows) = Run::new("pnp").check();
    let rows = rows.into_iter().map(|row| SlotRow { block_id: None, pre_state: None, post_state: None, ..row });
    assert_eq!(Some(rows.fold(Digest::default(), |digest, row| row.extend_model_digest(digest))), summary.model_digest);
}
