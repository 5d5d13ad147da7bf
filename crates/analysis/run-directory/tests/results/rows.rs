//! Columns and summary figures.

use crate::{promises::set_views, support::*};
use slotsim_results::{Measurement, Reason, Recorder, RowOutcome, RunLength};
use slotsim_spec::ProposerRules;
use slotsim_types::*;

#[test]
fn row_has_the_scripted_counts_and_times() {
    let mut run = Run::with_scenario(10, "ppp", "timing.clock_skew = '0ms'", |_, _| {});
    run.add_measurement(get_time(2, 5), 0, Measurement::Traffic { byte_count: 700, message_count: 7 });
    run.add_measurement(get_time(3, 5), 0, Measurement::ProverCpu { slot: Slot(2), cpu_time: 170 * MILLISECOND });
    let row = run.check().1.remove(1);
    assert_eq!(
        (row.outcome, row.reason, row.builder, row.saved_in_slot),
        (RowOutcome::Proven, Reason::Timely, Some(0), Some(3))
    );
    assert_eq!([row.timely_count, row.prevote_count, row.vote_count], [10; 3]);
    assert_eq!([row.bytes, row.messages, row.duplicate_bytes], [700, 7, 50]);
    assert_eq!(
        [row.block_p50_ms, row.payload_p50_ms, row.payload_p99_ms, row.proof_p50_ms],
        [20.0, 104.0, 109.0, 210.0].map(Some)
    );
    assert_eq!([row.payload_delay_ms, row.proof_delay_ms, row.vote_delay_ms], [99.0, 30.0, 60.0].map(Some));
    assert_eq!([row.proof_release_ms, row.prover_cpu_ms, row.time_to_save_max_ms], [180.0, 170.0, 211.0].map(Some));
}

#[test]
fn reasons_come_from_events_and_not_from_the_schedule() {
    let mut run = Run::with_scenario(10, "nnnnnpeep", "[[faults]]\nkind = 'invalid-proof'\nslots = '1,6'", |_, _| {});
    let late_block = run.disks.blocks[1].get_ref();
    run.add_event(
        get_time(3, 10),
        0,
        Event::LateProofReceived { block: late_block, received_at: get_time(3, 10).to_node_time(0) },
    );
    run.alter_events(|slot, _, event| {
        match (slot, &mut *event) {
            (3, Event::ViewFrozen(view)) => view.has_invalid_proof = true,
            (4, Event::ViewFrozen(view)) => view.payload_received_at = None,
            _ => {}
        }
        !(slot == 4 && matches!(event, Event::PayloadReceived { .. }))
    });
    set_views(&mut run, 5, 0..3, View::Timely);
    let proposer = run.options.config.get_scheduled_proposer(Slot(7));
    assert_ne!(proposer, run.options.config.get_scheduled_proposer(Slot(8)));
    run.restart_node(proposer.0, 7, 9, 5, false);
    let (summary, rows) = run.check();
    use Reason::*;
    let expected =
        [ProofMissing, ProofLate, ProofInvalid, PayloadMissing, SplitView, Timely, ProposerDown, NoBlock, Timely];
    assert_eq!(rows.iter().map(|row| row.reason).collect::<Vec<_>>(), expected);
    assert_eq!([&rows[0].fault, &rows[2].fault, &rows[5].fault], ["invalid-proof", "", "invalid-proof"]);
    assert_eq!((summary.slots.lost_slots.proposer_down, summary.slots.lost_slots.proposer_up), (1, 1));
    assert_eq!(summary.slots.noop_run_lengths, [RunLength { length: 5, count: 1 }]);
    assert_eq!(summary.finality_stalls.ranges, [(7, 8)]);
    let builder = summary.slots.builders[0];
    assert_eq!((builder.wins, builder.noops, builder.profit), (3, 2, rows[5].final_value.unwrap() - 300));
}

#[test]
fn summary_names_the_slots_whose_delay_exceeded_the_bound() {
    let mut run = Run::with_scenario(10, "pppp", "timing.clock_skew = '0ms'", |_, _| {});
    run.alter_events(|slot, _, event| {
        if let (2 | 3, Event::PayloadReceived { received_at, .. }) = (slot, event) {
            *received_at = get_time(slot, 308 + slot as i64).to_node_time(0);
        }
        true
    });
    let bound = run.check().0.slots.delay_bound;
    assert!(bound.exceeded);
    assert_eq!(
        (bound.payload.slots.ranges, bound.payload.max_ms, bound.proof.slots.slot_count),
        (vec![(3, 3)], Some(301.0), 0)
    );
}

#[test]
fn payload_fetched_after_a_restart_is_not_a_delay() {
    let is_bound_exceeded = |has_restarted| {
        let mut run = Run::new("pppp");
        if has_restarted {
            run.restart_node(0, 2, 3, 0, false);
        }
        run.alter_events(|slot, node, event| (slot, node) != (2, 0) || !matches!(event, Event::PayloadReceived { .. }));
        let (payload, received_at) = (run.disks.blocks[1].get_payload_id(), get_time(3, 50));
        run.add_event(received_at, 0, Event::PayloadReceived { payload, received_at: received_at.to_node_time(0) });
        run.check().0.slots.delay_bound.exceeded
    };
    assert_eq!([false, true].map(is_bound_exceeded), [true, false]);
}

#[test]
fn validator_counts_once_and_only_for_the_payload_of_the_saved_block() {
    let mut run = Run::new("pppp");
    let payload = run.disks.blocks[1].get_payload_id();
    for (node, received_at) in (0..10).flat_map(|node| [(node, get_time(2, 800)), (node, get_time(3, 50))]) {
        for payload in [payload, PayloadId { commitment: Digest([7; 32]), ..payload }] {
            run.add_event(
                received_at,
                node,
                Event::PayloadReceived { payload, received_at: received_at.to_node_time(0) },
            );
        }
    }
    let row = run.check().1.remove(1);
    assert_eq!((row.payload_received_count, row.payload_max_ms), (10, Some(109.0)));
}

#[test]
fn time_to_save_is_unknown_while_a_running_node_has_not_saved_and_a_row_waits_at_most_256_slots() {
    let mut run = Run::new(&"p".repeat(300));
    run.alter_events(|slot, node, event| node != 0 || slot < 3 || !matches!(event, Event::Saved(_)));
    let mut recorder = Recorder::new_in_memory(run.options.clone());
    run.feed(&mut recorder, 1, 290);
    assert!(recorder.get_findings().pending_rows.iter().map(|row| row.slot).eq(30..=285));
    let rows = run.complete(recorder, 1).1;
    assert_eq!(rows[0].time_to_save_max_ms, Some(211.0));
    assert!(rows[1..].iter().all(|row| (row.time_to_save_p50_ms, row.time_to_save_max_ms) == (Some(206.0), None)));
}

#[test]
fn timing_is_invalid_above_one_percent_of_overloaded_slots_and_a_violation_outranks_it() {
    let get_exit_status = |delays: &[Nanos], has_violation: bool| {
        let mut run = Run::new(&"p".repeat(100));
        for (slot, &delay) in (1..).zip(delays) {
            run.add_measurement(get_time(slot, 900), 0, Measurement::TimerHostDelay(delay));
        }
        run.disks.corrupt_slot = has_violation.then_some(Slot(1));
        run.check().0.get_exit_status()
    };
    let limit = 24 * MILLISECOND;
    assert_eq!(get_exit_status(&[limit + 1, limit, limit], false), 0);
    assert_eq!(get_exit_status(&[limit + 1, limit + 1], false), 3);
    assert_eq!(get_exit_status(&[limit + 1, limit + 1], true), 1);
}

#[test]
fn run_is_settled_once_every_node_has_the_last_slot() {
    let mut run = Run::new("ppp");
    let mut recorder = Recorder::new_in_memory(run.options.clone());
    let settled = [4, 5].map(|end_slot| {
        run.feed(&mut recorder, 1, end_slot);
        recorder.get_progress().is_settled
    });
    assert_eq!(settled, [false, true]);
}

/// The wall clock starts further retrievals only until the nodes have caught up.
#[test]
fn pending_retrieval_delays_the_end_of_a_run_whose_nodes_have_caught_up() {
    let mut run = Run::new("ppp");
    run.add_measurement(get_time(3, 0), 0, Measurement::PendingRetrievals { node: NodeId(0), is_pending: true });
    let mut recorder = Recorder::new_in_memory(run.options.clone());
    run.feed(&mut recorder, 1, 5);
    let progress = recorder.get_progress();
    assert!(progress.have_nodes_caught_up && !progress.is_settled);
}

#[test]
fn running_validator_without_an_arrival_ranks_last() {
    let mut run = Run::new("pppppppp");
    run.alter_events(|slot, node, event| {
        if let (2, 0, Event::ViewFrozen(view)) = (slot, node, &mut *event) {
            (view.view, view.payload_received_at, view.proof_received_at) = (View::Late, None, None);
        }
        (slot, node) != (2, 0) || !matches!(event, Event::PayloadReceived { .. })
    });
    run.restart_node(1, 4, 5, 2, false);
    let (summary, rows) = run.check();
    let row = &rows[1];
    assert_eq!([row.payload_p90_ms, row.payload_p99_ms, row.proof_p99_ms], [Some(109.0), None, None]);
    assert_eq!([row.payload_delay_ms, row.proof_delay_ms], [1190.0, 1020.0].map(Some));
    let (bound, missing) = (summary.slots.delay_bound, summary.histograms.missing_arrivals);
    assert_eq!([bound.payload.slots.ranges, bound.proof.slots.ranges], [[(2, 2)]; 2]);
    assert_eq!([missing.block_count, missing.payload_count, missing.proof_count], [0, 1, 1]);
    let bins = &summary.histograms.payload_arrival_ms;
    let percentiles = [98, 99].map(|percent| slotsim_results::Histograms::find_percentile(bins, 1, percent));
    assert_eq!(percentiles, [Some(109.0), None]);
}

/// Returns the missing arrivals of blocks, payloads and proofs.
fn count_missing_arrivals(run: Run) -> [u64; 3] {
    let missing = run.check().0.histograms.missing_arrivals;
    [missing.block_count, missing.payload_count, missing.proof_count]
}

#[test]
fn overdue_proof_that_is_never_published_ranks_last() {
    let count_missing = |is_overdue| {
        let mut run = Run::new("pnpp");
        let block = run.disks.blocks[1].clone();
        if is_overdue {
            run.add_event(get_time(2, 900), block.builder.0, Event::ProofOverdue(block.get_ref()));
        }
        count_missing_arrivals(run)
    };
    assert_eq!([false, true].map(count_missing), [[0, 0, 0], [0, 0, 10]]);
}

#[test]
fn withheld_item_ranks_last_if_it_is_released() {
    for (availability, kind, expected) in [
        ("sampling", "withhold-payload", [0, 10, 0]),
        ("full", "withhold-payload", [0, 10, 0]),
        ("full", "withhold-proof", [0, 0, 10]),
    ] {
        let count_missing = |is_released: bool| {
            let text = format!("protocol.availability = '{availability}'\n[[faults]]\nkind = '{kind}'\nslots = '2'");
            let mut run = Run::with_scenario(10, "pnpp", &text, |_, _| {});
            let block = run.disks.blocks[1].clone();
            if kind == "withhold-payload" {
                run.alter_events(|slot, _, event| match (slot, event) {
                    (2, Event::ViewFrozen(view)) => view.payload_received_at.take().is_some(),
                    (2, Event::PayloadReceived { .. }) => false,
                    (2, Event::PayloadPublished(_)) => is_released,
                    _ => true,
                });
            } else if is_released {
                let proof = create_proof(&*run.options.backend, &run.options.config, &block, Digest::default());
                run.add_event(get_time(3, 500), block.builder.0, Event::ProofPublished(proof));
            }
            count_missing_arrivals(run)
        };
        assert_eq!([false, true].map(count_missing), [[0; 3], expected], "{kind} under {availability}");
    }
}

#[test]
fn withheld_item_ranks_last_if_it_is_released_after_its_row_is_final() {
    for release_slot in [5, 9] {
        let text = format!("[[faults]]\nkind = 'withhold-proof'\nslots = '2'\nrelease_at = '{}40%'", release_slot - 2);
        let mut run = Run::with_scenario(10, "pnpppppppp", &text, |_, _| {});
        let block = run.disks.blocks[1].clone();
        let proof = create_proof(&*run.options.backend, &run.options.config, &block, Digest::default());
        run.add_event(get_time(release_slot, 480), block.builder.0, Event::ProofPublished(proof));
        assert_eq!(
            count_missing_arrivals(run),
            [0, 0, 10],
            "a proof of slot 2 that is released in slot {release_slot} adds no missing arrivals"
        );
    }
}

#[test]
fn withheld_item_ranks_last_if_its_release_follows_the_run() {
    let (payload, proof) = ("kind = 'withhold-payload'", "kind = 'withhold-proof'");
    for (fault, settings, expected) in [
        (payload, "release_at = '2000%'", [0, 10, 0]),
        (proof, "release_at = '2000%'", [0, 0, 10]),
        ("kind = 'split-view'", "recipients = 0\nmargin = '2000%'", [0, 0, 10]),
        (payload, "release_at = '2000%'\n[[faults]]\nkind = 'vanish'\nafter = 'payload'\nslots = '2'", [0, 10, 0]),
        (payload, "release_at = '2000%'\n[[faults]]\nkind = 'vanish'\nafter = 'bid'\nslots = '2'", [0; 3]),
        (payload, "", [0; 3]),
        (proof, "", [0; 3]),
        // The builder reported no release that was due within the slot, so it sent nothing.
        (proof, "release_at = '50%'", [0; 3]),
        (proof, "release_at = '2000%'\n[[faults]]\nkind = 'invalid-proof'\nslots = '2'", [0; 3]),
    ] {
        for availability in ["full", "sampling"] {
            let text =
                format!("protocol.availability = '{availability}'\n[[faults]]\n{fault}\nslots = '2'\n{settings}");
            let mut run = Run::with_scenario(10, "pnpp", &text, |_, _| {});
            if fault == payload {
                run.alter_events(|slot, _, event| match (slot, event) {
                    (2, Event::ViewFrozen(view)) => view.payload_received_at.take().is_some(),
                    (2, Event::PayloadReceived { .. } | Event::PayloadPublished(_)) => false,
                    _ => true,
                });
            }
            assert_eq!(count_missing_arrivals(run), expected, "{text}");
        }
    }
}

#[test]
fn arrival_after_a_final_row_counts_once_in_the_summary() {
    let text = "[[faults]]\nkind = 'withhold-proof'\nslots = '2'\nrelease_at = '600%'";
    let mut run = Run::with_scenario(10, "pnpppppppp", text, |_, _| {});
    let block = run.disks.blocks[1].get_ref();
    for (node, slot) in (0..7).map(|node| (node, 8)).chain([(7, 9)]) {
        let received_at = get_time(slot, 10);
        run.add_event(received_at, node, Event::LateProofReceived { block, received_at: received_at.to_node_time(0) });
    }
    let (summary, rows) = run.check();
    assert_eq!((rows[1].proof_received_count, rows[1].proof_p50_ms), (0, None));
    let histograms = summary.histograms;
    let sample_count: u64 = histograms.proof_arrival_ms.iter().map(|&(_, count)| count).sum();
    assert_eq!(
        [sample_count, histograms.late_arrivals.proof_count, histograms.missing_arrivals.proof_count],
        [98, 8, 2]
    );
}

#[test]
fn validator_without_a_view_misses_no_arrival_if_it_prevoted() {
    let count_missing = |has_prevoted: bool| {
        let mut run = Run::new("pppp");
        run.alter_events(|slot, node, event| match (slot, node, event) {
            (2, 0, Event::ViewFrozen(_)) => false,
            (2, 0, Event::Attested(statement)) if statement.kind == StatementKind::Prevote => has_prevoted,
            _ => true,
        });
        count_missing_arrivals(run)
    };
    assert_eq!([false, true].map(count_missing), [[1, 0, 1], [0, 0, 0]]);
}

#[test]
fn vote_delay_starts_at_the_unrounded_time_of_the_quorum() {
    let mut run = Run::new("pp");
    let votes = run.inputs.iter_mut().filter(|(time, ..)| *time == get_time(1, 90));
    votes.for_each(|(time, node, _)| *time += 10_000 * Nanos::from(node.0));
    // The seventh vote is at 90.06 ms, and the certificate at 150 ms.
    assert_eq!(run.check().1[0].vote_delay_ms, Some(59.94));
}
