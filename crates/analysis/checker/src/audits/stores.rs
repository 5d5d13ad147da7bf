//! Checks that the nodes' stores still hold what the run left in them.

use crate::{
    audits::{custody::has_expired_on_disk, payloads::Auditor},
    checker::Checker,
    disks::Audit,
    occasion::Occasion,
};
use slotsim_recording::StateAudit;
use slotsim_types::{Backend, Bitmap, Slot};
use std::{collections::BTreeMap, sync::Arc};

/// Rebuilds and executes every payload again, and returns notes on those that could not be. The stores of a run that
/// `is_complete` must also have their chains, and the shards in `holdings`. If they yielded the final state at
/// the end of the run, they must still do so.
pub fn check_stores(
    checker: &mut Checker,
    backend: Arc<dyn Backend>,
    audit: &mut dyn Audit,
    is_complete: bool,
    holdings: &BTreeMap<Slot, Bitmap>,
) -> Vec<String> {
    let (recorded_promises, recorded_losses) = (checker.get_promises(), checker.availability.lost_slots.clone());
    if is_complete {
        checker.agreement.check_stored_chains(&checker.run, audit);
    }
    let mut auditor = Auditor::new(backend);
    let mut base_slot = None;
    if checker.recovery.has_recovered_state() {
        let state = auditor.audit_state(checker, audit);
        checker.recovery.check_state_audit(
            &checker.run,
            &StateAudit { has_snapshot: true, ..state },
            Occasion::Recheck,
        );
        base_slot = state.base_slot;
    }
    let is_executed = |slot| base_slot.is_some_and(|base_slot| slot >= base_slot);
    let (mut expired_count, mut unexecuted_count) = (0, 0);
    let expired_slots =
        (1..=checker.run.chain.saved_slot.0).map(Slot).take_while(|&slot| !checker.run.is_retained(slot));
    for slot in expired_slots.filter(|&slot| checker.run.chain.get_proven_payload(slot).is_some()) {
        auditor.skip_payloads(slot);
        expired_count += 1;
        unexecuted_count += u64::from(!is_executed(slot));
    }
    let mut payload_count: u64 = expired_count;
    let mut batch = Vec::new().into_iter();
    while let Some(payload) = batch.next().or_else(|| {
        batch = auditor.audit_next_payloads(checker, audit).into_iter();
        batch.next()
    }) {
        payload_count += 1;
        unexecuted_count += u64::from(payload.post_state.is_none() && !is_executed(payload.slot));
        // The disks of a run that was killed, or is in progress, can be any number of slots ahead of its recording.
        let is_intact = payload.is_rebuilt && checker.run.tolerates_any_third(&payload.holders);
        if !is_complete && !is_intact && has_expired_on_disk(checker, payload.slot, audit) {
            expired_count += 1;
        } else {
            checker.check_repeated_audit(&payload, holdings.get(&payload.slot));
        }
    }
    if let Err(error) = audit.check_access() {
        // An abandoned read says nothing about the stores.
        for (result, (_, recorded)) in checker.list_results_mut().into_iter().zip(recorded_promises.iter()) {
            result.clone_from(recorded);
        }
        checker.availability.lost_slots = recorded_losses;
        checker.availability.result.add_missing_data(Slot::GENESIS, error.to_string());
    }
    let omissions = [
        (expired_count, "have expired and were not audited again"),
        (unexecuted_count, "were not executed again, because they or earlier ones are missing"),
    ];
    let omissions = omissions.iter().filter(|(count, _)| *count > 0);
    omissions.map(|(count, omission)| format!("{count} of {payload_count} payloads {omission}")).collect()
}
