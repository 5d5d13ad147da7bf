//! Checks that the nodes' stores still hold what the run left in them.

use crate::{Audit, auditor::Auditor, checker::Checker};
use slotsim_types::{Backend, Bitmap, Slot};
use std::{collections::BTreeMap, sync::Arc};

/// Rebuilds and executes every payload again, and returns a note if some could not be. The stores of a run that
/// `is_complete` must also have their chains, and the shards in `holdings`.
pub fn check_stores(
    checker: &mut Checker,
    backend: Arc<dyn Backend>,
    audit: &mut dyn Audit,
    is_complete: bool,
    holdings: &BTreeMap<Slot, Bitmap>,
) -> Option<String> {
    if is_complete {
        checker.check_stored_chains(audit);
    }
    let mut auditor = Auditor::new(backend);
    let (mut payload_count, mut expired_count, mut unexecuted_count) = (0, 0, 0);
    while let Some(payload) = auditor.audit_next_payload(checker, audit) {
        let is_retained = checker.is_retained(payload.slot);
        payload_count += 1;
        expired_count += u64::from(!is_retained);
        unexecuted_count += u64::from(!is_retained || payload.post_state.is_none());
        checker.check_repeated_audit(&payload, holdings.get(&payload.slot));
    }
    (unexecuted_count > 0).then(|| {
        format!(
            "of {payload_count} payloads, {expired_count} were not audited again because they have expired, and \
             {unexecuted_count} were not executed again because they or earlier ones are gone"
        )
    })
}
