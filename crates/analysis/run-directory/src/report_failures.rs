//! Combines two reports of one segment, so that the checker sees a failure that only one of them has.

use crate::reports::{Report, ReportedBatch};
use slotsim_checker::DiskReads;
use slotsim_recording::RetrievalResult;
use slotsim_types::{Bitmap, Digest, NodeId, ProtocolTime, Slot};

/// The `retrievals` of a batch, and the `failed_retrievals` of its details.
type Retrievals<'a> =
    (&'a mut Vec<(NodeId, Slot, RetrievalResult)>, &'a mut Vec<(NodeId, Slot, ProtocolTime, ProtocolTime)>);

impl Report {
    /// Adds the wrong payloads that nodes have returned in `other`, and if `includes_failures` its failed retrievals.
    pub fn add_bad_retrievals(&mut self, other: &mut Report, includes_failures: bool) {
        let batches = self.iter_retrievals().zip(other.iter_retrievals());
        batches.for_each(|(retrievals, other)| add_retrievals(retrievals, other, includes_failures));
    }

    /// Keeps only the shards and states that the audits of `other` have found too. Returns `None` if the two have computed
    /// different states, of which only one can be right.
    pub fn intersect_audits(&mut self, other: &Report) -> Option<()> {
        let mut windows = self.windows.iter_mut().zip(&other.windows);
        windows.try_for_each(|(window, other)| intersect_reads(&mut window.reads, &other.reads))
    }

    fn iter_retrievals(&mut self) -> impl Iterator<Item = Retrievals<'_>> {
        self.windows.iter_mut().flat_map(|window| &mut window.batches).map(|batch| match batch {
            ReportedBatch::Open(batch) => (&mut batch.retrievals, &mut batch.details.failed_retrievals),
            ReportedBatch::Closed(batch) => (&mut batch.batch.retrievals, &mut batch.details.failed_retrievals),
        })
    }
}

fn add_retrievals(
    (results, failures): Retrievals,
    (other_results, other_failures): Retrievals,
    includes_failures: bool,
) {
    for &retrieval @ (node, slot, result) in other_results.iter() {
        let is_new = if result.is_failure() && includes_failures {
            let index = other_failures.iter().position(|it| (it.0, it.1) == (node, slot));
            let failure = index.map(|index| other_failures.remove(index)).filter(|it| !failures.contains(it));
            failures.extend(failure);
            failure.is_some()
        } else {
            result == RetrievalResult::Wrong && !results.contains(&retrieval)
        };
        results.extend(is_new.then_some(retrieval));
    }
    results.sort();
    failures.sort();
}

fn intersect_reads(reads: &mut DiskReads, other: &DiskReads) -> Option<()> {
    for read in &mut reads.payloads {
        let other = other.payloads.iter().find(|it| it.payload == read.payload)?;
        read.audit.holders = read.audit.holders.intersect(&other.audit.holders);
        read.audit.is_rebuilt &= other.audit.is_rebuilt;
        intersect_roots(&mut read.pre_state, other.pre_state)?;
        intersect_roots(&mut read.audit.post_state, other.audit.post_state)?;
    }
    for read in &mut reads.writes {
        let other = other.writes.iter().find(|it| it.payload == read.payload)?;
        read.holders = read.holders.intersect(&other.holders);
    }
    for read in reads.snapshots.iter_mut().flatten() {
        let other = other.snapshots.iter().flatten().find(|it| it.snapshot == read.snapshot);
        read.holders = other.map_or(Bitmap::default(), |it| read.holders.intersect(&it.holders));
        intersect_roots(&mut read.root, other.and_then(|it| it.root))?;
    }
    reads.released_slot = reads.released_slot.max(other.released_slot);
    Some(())
}

/// Returns `None` if both roots exist and differ.
fn intersect_roots(root: &mut Option<Digest>, other: Option<Digest>) -> Option<()> {
    let roots = root.zip(other);
    *root = other.and(*root);
    roots.is_none_or(|(root, other)| root == other).then_some(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failure_that_both_reports_have_counts_once_and_each_added_one_keeps_its_times() {
        let create_batch = |retrievals: &[(RetrievalResult, i64)]| {
            let failures = retrievals.iter().filter(|(result, _)| result.is_failure());
            let times = failures.map(|&(_, nanos)| ProtocolTime::ZERO + nanos);
            let results = Vec::from_iter(retrievals.iter().map(|&(result, _)| (NodeId(0), Slot(1), result)));
            (results, Vec::from_iter(times.map(|time| (NodeId(0), Slot(1), time, time))))
        };
        let (correct, wrong) = ((RetrievalResult::Correct, 0), (RetrievalResult::Wrong, 0));
        let (shared, failed) = ((RetrievalResult::Failed, 1), (RetrievalResult::Failed, 2));
        for (includes_failures, expected) in [(true, vec![wrong, shared, failed]), (false, vec![wrong, shared])] {
            let (mut batch, mut other) = (create_batch(&[shared]), create_batch(&[correct, wrong, shared, failed]));
            add_retrievals((&mut batch.0, &mut batch.1), (&mut other.0, &mut other.1), includes_failures);
            assert_eq!(batch, create_batch(&expected));
        }
    }
}
