//! Decides whether a node could have returned a payload in time beside those that it did return.
//!
//! It could not if, in some interval, the retrievals that must both begin and end there lack more bytes than the downlink
//! carries. Other failed retrievals do not count, because the node could have spent nothing on them.

use slotsim_recording::DownlinkExcess;
use slotsim_types::{ProtocolTime, Slot};
use std::ops::Range;

pub(super) struct PayloadRequest {
    /// The slot of the payload.
    pub slot: Slot,
    /// From the request to its timeout.
    pub times: Range<ProtocolTime>,
    pub missing_bytes: u64,
}

/// Returns the largest excess over `compute_capacity` of `failed` and at least one of the `returned` requests.
pub(super) fn find_downlink_excess(
    failed: &PayloadRequest,
    mut returned: Vec<PayloadRequest>,
    compute_capacity: impl Fn(Range<ProtocolTime>) -> Option<u64>,
) -> Option<DownlinkExcess> {
    // One transfer can serve every request for a payload.
    returned.retain(|request| request.slot != failed.slot);
    returned.sort_by_key(|request| (request.slot, request.times.start));
    returned.dedup_by_key(|request| request.slot);
    let starts = returned.iter().map(|it| it.times.start).filter(|&start| start < failed.times.start);
    let ends = returned.iter().map(|it| it.times.end).filter(|&end| end > failed.times.end).chain([failed.times.end]);
    let intervals = starts.chain([failed.times.start]).flat_map(|start| ends.clone().map(move |end| start..end));
    let compute_excess = |interval: Range<ProtocolTime>| {
        let contained = returned.iter().filter(|it| interval.start <= it.times.start && it.times.end <= interval.end);
        let excess = DownlinkExcess {
            returned_count: contained.clone().count() as u32,
            missing_bytes: failed.missing_bytes + contained.map(|it| it.missing_bytes).sum::<u64>(),
            capacity_bytes: compute_capacity(interval)?,
        };
        (excess.returned_count > 0 && excess.missing_bytes > excess.capacity_bytes).then_some(excess)
    };
    intervals.filter_map(compute_excess).max_by_key(|excess| excess.missing_bytes - excess.capacity_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each request is a slot, a start time and a size, and has 8 ns on a link of 100 bytes/ns. The first has failed.
    fn find_excess(requests: &[(u64, i64, u64)]) -> Option<(u32, u64, u64)> {
        let mut requests = requests.iter().map(|&(slot, start, missing_bytes)| PayloadRequest {
            slot: Slot(slot),
            times: ProtocolTime::from_nanos(start)..ProtocolTime::from_nanos(start + 8),
            missing_bytes,
        });
        let compute_capacity = |times: Range<ProtocolTime>| Some((times.end - times.start) as u64 * 100);
        let excess = find_downlink_excess(&requests.next()?, requests.collect(), compute_capacity)?;
        Some((excess.returned_count, excess.missing_bytes, excess.capacity_bytes))
    }

    #[test]
    fn reports_an_excess_only_above_the_capacity() {
        assert_eq!(find_excess(&[(1, 22, 500), (2, 20, 500)]), None);
        assert_eq!(find_excess(&[(1, 22, 501), (2, 20, 500)]), Some((1, 1001, 1000)));
    }

    #[test]
    fn counts_earlier_and_later_requests_but_no_distant_one() {
        assert_eq!(find_excess(&[(1, 21, 400), (2, 20, 400), (3, 22, 400), (4, 0, 400)]), Some((2, 1200, 1000)));
    }

    #[test]
    fn counts_each_payload_once() {
        assert_eq!(find_excess(&[(1, 20, 400), (1, 21, 400), (2, 20, 400), (2, 21, 400)]), None);
    }
}
