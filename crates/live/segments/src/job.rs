//! What the coordinator and its workers exchange.

use std::ops::Range;

use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_pool::Job;
use slotsim_types::{Digest, Slot};

use crate::files::SegmentFiles;
use crate::segment_list::{ResultHashes, describe_slots};
use crate::task::TaskResult;

#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct SegmentTask {
    pub slots: Range<Slot>,
    pub is_guided: bool,
    pub node_timeout_ms: u64,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum AttemptResult {
    /// The encoded [`TaskResult`].
    Completed(Vec<u8>),
    /// The guiding run has differed from the nodes, as the text describes.
    GuideMismatch(String),
}

/// An [`AttemptResult`] that belongs to its task.
pub enum VerifiedResult {
    /// With the encoded [`TaskResult`].
    Completed(ResultHashes, Vec<u8>),
    GuideMismatch(String),
}

pub struct SegmentJob(pub SegmentFiles);

impl Job for SegmentJob {
    type Task = SegmentTask;
    type Output = VerifiedResult;

    fn read_input(&self, name: &str) -> Result<Vec<u8>> {
        ensure!(name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-'), "no input has this name");
        self.0.read_bytes(name)
    }

    fn verify_result(&self, task: &SegmentTask, bytes: Vec<u8>) -> Result<VerifiedResult> {
        Ok(match borsh::from_slice(&bytes)? {
            AttemptResult::Completed(bytes) => {
                VerifiedResult::Completed(compute_hashes(&task.slots, &borsh::from_slice(&bytes)?)?, bytes)
            }
            AttemptResult::GuideMismatch(description) => VerifiedResult::GuideMismatch(description),
        })
    }
}

/// Fails unless `result` is that of `slots`.
pub fn compute_hashes(slots: &Range<Slot>, result: &TaskResult) -> Result<ResultHashes> {
    for found_slots in [result.start_slot..result.end_slot, result.report.get_slots()] {
        ensure!(
            found_slots == *slots,
            "it covers {}; expected {}",
            describe_slots(&found_slots),
            describe_slots(slots)
        );
    }
    ensure!(result.start_digest.is_none() == (slots.start == Slot::GENESIS), "only slot 0 has no start state");
    Ok(ResultHashes {
        start_state: result.start_digest.as_ref().map(|digest| digest.get_hash()),
        end_state: result.end_digest.get_hash(),
        blocks: Digest::compute("slotsim/segment-blocks", &result.chain),
        events: result.report.compute_digest(),
    })
}
