//! `withhold-snapshot` and `false-snapshot`.

use crate::BuilderFaults;
use slotsim_types::{Blob, Context, Message, NodeId, SnapshotPage};

/// Sends `page` to `recipient` as `faults` dictate. A false page is well-formed, and only its hash is wrong.
pub fn send_snapshot(context: &mut Context, faults: &BuilderFaults, recipient: NodeId, mut page: Box<SnapshotPage>) {
    if faults.snapshot_recipients.as_ref().is_some_and(|recipients| !recipients.contains(recipient)) {
        return;
    }
    if faults.false_snapshot {
        let mut bytes = page.data.0.to_vec();
        bytes[0] ^= 1;
        page.data = Blob(bytes.into());
    }
    context.send(recipient, Message::Snapshot(page));
}
