//! What the reads of the disks can fail to show.

use crate::availability::describe_missing_shards;
use slotsim_recording::Entry;
use slotsim_state::Saveable;
use slotsim_types::{Bitmap, Slot};
use std::fmt;

/// Something that the checker needs to know about `slot`, and that the reads do not show.
#[derive(Clone, Debug, PartialEq, Saveable)]
pub struct Question {
    pub slot: Slot,
    pub kind: QuestionKind,
}

#[derive(Clone, Debug, PartialEq, Saveable)]
pub enum QuestionKind {
    MissingSlot,
    MissingBlock,
    /// The slot has inputs in two reports, and the second has reduced its own without the others.
    SplitSlot,
    UnauditedPayload,
    OtherPreState,
    ShardsLostBeforeAudit,
    /// No read covers the shards that these validators wrote.
    UnreadShards(Bitmap),
    /// A read did not find them. This one is a violation, unless a repetition answers it.
    MissingShards(Bitmap),
    UnreadBeforeLoss,
    /// These validators have lost data, and have not reported which shards they kept.
    UnknownLoss(Bitmap),
    UnreadSnapshots,
    UnauditedFinalState,
}

impl fmt::Display for QuestionKind {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&match self {
            QuestionKind::MissingSlot => "the next report lacks the slot".into(),
            QuestionKind::MissingBlock => "the next report lacks a committed block after the slot".into(),
            QuestionKind::SplitSlot => "a report has reduced the slot without the inputs of the previous one".into(),
            QuestionKind::UnauditedPayload => "the payload was not audited".into(),
            QuestionKind::OtherPreState => "the payload was executed on another state than the chain's".into(),
            QuestionKind::ShardsLostBeforeAudit => {
                "disks with shards of the payload were lost before the audit read them".into()
            }
            QuestionKind::UnreadShards(nodes) => {
                format!("the shards that {} validators wrote were not read", nodes.len())
            }
            QuestionKind::MissingShards(nodes) => describe_missing_shards(nodes),
            QuestionKind::UnreadBeforeLoss => "the stores were not read before a disk loss".into(),
            QuestionKind::UnknownLoss(nodes) => format!("{} validators have lost unknown shards", nodes.len()),
            QuestionKind::UnreadSnapshots => "the snapshots were not read".into(),
            QuestionKind::UnauditedFinalState => "the final state was not audited".into(),
        })
    }
}

impl fmt::Display for Question {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "slot {}: {}", self.slot, self.kind)
    }
}

impl Question {
    /// Returns the entry that records the question as unanswered.
    pub fn to_entry(&self) -> Entry {
        match &self.kind {
            QuestionKind::MissingShards(nodes) => Entry::MissingShards { slot: self.slot, validators: nodes.clone() },
            kind => Entry::MissingAudit { slot: self.slot, message: kind.to_string() },
        }
    }
}
