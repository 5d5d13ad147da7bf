//! `withhold-snapshot` and `false-snapshot`.

use crate::BuilderFaults;
use slotsim_types::{Context, Message, NodeId, SnapshotPage};

/// Sends `page` to `recipient` as `faults` dictate.
pub fn send_snapshot(context: &mut Context, faults: &BuilderFaults, recipient: NodeId, mut page: Box<SnapshotPage>) {
    if faults.snapshot_recipients.as_ref().is_some_and(|recipients| !recipients.contains(recipient)) {
        return;
    }
    if faults.false_snapshot {
        page.corrupt_data();
    }
    context.send(recipient, Message::Snapshot(page));
}
