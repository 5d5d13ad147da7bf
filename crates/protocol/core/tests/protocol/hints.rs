//! A certificate's verification hint changes only the cost of verifying it.

use crate::support::*;
use slotsim_spec::ProposerRules;
use slotsim_types::{Aggregate, Announcement, Message, NodeId, Slot, VerificationHint};
use std::{cell::Cell, rc::Rc, sync::Arc};

type Hint = Option<Arc<VerificationHint>>;

/// Returns whether a validator saves slot 1 if the vote certificate of slot 2 reaches it only after `modify`.
fn is_saved_after_modification(modify: impl Fn(&mut Aggregate, &mut Hint)) -> bool {
    let mut cluster = create_cluster(10, 1);
    let node = list_non_proposers(&cluster, 2..=2)[0];
    let intercepted = Rc::new(Cell::new(None));
    let destination = intercepted.clone();
    drop_messages(&mut cluster, move |slot, _, to, message| match message.get_announcement() {
        Some(Announcement::VoteCertificate(certificate, hint)) if (slot, to) == (2, node) => {
            destination.set(Some((certificate.clone(), hint.clone())));
            true
        }
        _ => false,
    });
    cluster.run_until(cluster.protocol.config.get_prevote_deadline(Slot(2)));
    assert!(cluster.get_records(node).is_empty());
    let (mut certificate, mut hint) = intercepted.take().expect("slot 2 has a vote certificate");
    modify(Arc::make_mut(&mut certificate), &mut hint);
    let message = Message::Announcement(Announcement::VoteCertificate(certificate, hint));
    let from = cluster.protocol.config.get_scheduled_proposer(Slot(2));
    cluster.deliver_message(node, from, message);
    cluster.run_until(cluster.protocol.config.get_observation_deadline(Slot(2)) - 1);
    !cluster.get_records(node).is_empty()
}

#[test]
fn valid_certificate_is_accepted_with_its_own_hint_a_wrong_one_or_none() {
    assert!(is_saved_after_modification(|_, hint| assert!(hint.is_some())));
    assert!(is_saved_after_modification(|_, hint| Arc::make_mut(hint.as_mut().unwrap()).0[0] ^= 1));
    assert!(is_saved_after_modification(|_, hint| *hint = None));
}

#[test]
fn certificate_with_other_signers_is_rejected_despite_its_hint() {
    assert!(!is_saved_after_modification(|certificate, _| {
        let signers = &certificate.signers;
        let first_index = if signers.len() == 10 { 1 } else { 0 };
        certificate.signers = (first_index..10).map(NodeId).collect();
    }));
}
