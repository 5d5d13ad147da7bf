//! P7: a block whose shards are not the encoding of its payload is never proven.

use crate::common::{create_scenario, format_fault};
use slotsim_results::{Reason, RowOutcome};
use slotsim_virtual::{RunOptions, run_in_memory};

#[test]
fn miscoded_block_is_a_noop_and_violates_no_promise() {
    for tables in [
        "",
        "[virtual]\nreal_backend = true",
        "[virtual]\nreal_backend = true\n[protocol]\navailability = 'sampling'",
        "[protocol]\navailability = 'sampling'\nshard_message_limit = 6",
        "[protocol]\nvoting_rule = 'view-merge-unsigned'",
        "[protocol]\nvoting_rule = 'committee'",
        "[prover]\nproof_wire_size = '100kB'",
        "[prover]\nproof_wire_size = '100kB'\n[network]\ngossip = 'whole'",
    ] {
        let scenario = create_scenario(1, 10, &format!("{tables}\n{}", format_fault("bad-encoding", "5,9-10", "")));
        let run = run_in_memory(&scenario, RunOptions::default()).unwrap();
        assert!(run.summary.promises.iter().all(|(_, result)| result.violations.is_empty()), "{tables}");
        let unproven_rows = run.rows.iter().filter(|row| row.outcome != RowOutcome::Proven);
        let reasons: Vec<_> = unproven_rows.map(|row| (row.slot, row.reason)).collect();
        assert_eq!(reasons, [5, 9, 10].map(|slot| (slot, Reason::ProofInvalid)), "{tables}");
    }
}
