//! `withhold-snapshot` and `false-snapshot`.

use slotsim_scenario::BuilderFaults;
use slotsim_types::{Blob, Context, Message, NodeId};

/// Sends `snapshot` to `recipient` as `faults` dictate. A false snapshot is well-formed, so only its root betrays it.
pub fn send_snapshot(context: &mut Context, faults: &BuilderFaults, recipient: NodeId, mut snapshot: Blob) {
    if faults.snapshot_recipients.as_ref().is_some_and(|recipients| !recipients.contains(recipient)) {
        return;
    }
    if faults.false_snapshot {
        let mut bytes = snapshot.0.to_vec();
        bytes[0] ^= 1;
        snapshot = Blob(bytes.into());
    }
    context.send(recipient, Message::Snapshot(snapshot));
}
