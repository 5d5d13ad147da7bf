//! Decides which results count. It has no I/O.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use slotsim_types::{Digest, Slot};

/// What every result of one range of slots must share.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ResultHashes {
    /// `None` at genesis.
    pub start_state: Option<Digest>,
    pub end_state: Digest,
    pub blocks: Digest,
    pub events: Digest,
}

impl ResultHashes {
    /// Returns the name of the first part that differs.
    pub fn find_difference(&self, other: &ResultHashes) -> Option<&'static str> {
        let parts = [
            ("start states", self.start_state == other.start_state),
            ("end states", self.end_state == other.end_state),
            ("blocks", self.blocks == other.blocks),
            ("events", self.events == other.events),
        ];
        parts.into_iter().find(|(_, is_equal)| !is_equal).map(|(name, _)| name)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Segment {
    pub slots: Range<Slot>,
    /// Those within `slots`.
    pub dropped_boundary_count: usize,
    /// An earlier report of these slots has left a question of the checker open.
    pub is_final_attempt: bool,
    /// False after the guiding run has differed from the nodes.
    pub is_guided: bool,
    /// Those of its stored result.
    #[serde(skip)]
    pub hashes: Option<ResultHashes>,
}

/// Consecutive segments from slot 0.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SegmentList(Vec<Segment>);

impl SegmentList {
    pub fn get_segments(&self) -> &[Segment] {
        &self.0
    }

    pub fn get_end_slot(&self) -> Slot {
        self.0.last().map_or(Slot::GENESIS, |segment| segment.slots.end)
    }

    /// Returns the number of slots that have a result.
    pub fn count_completed_slots(&self) -> u64 {
        self.0.iter().filter(|segment| segment.hashes.is_some()).map(|it| it.slots.end.0 - it.slots.start.0).sum()
    }

    pub fn add_segment(&mut self, end_slot: Slot) {
        let slots = self.get_end_slot()..end_slot;
        assert!(slots.start < slots.end, "the segment {slots:?} is empty");
        self.0.push(Segment {
            slots,
            dropped_boundary_count: 0,
            is_final_attempt: false,
            is_guided: true,
            hashes: None,
        });
    }

    /// Returns `None` if the list no longer has these slots as one segment.
    pub fn find_segment(&mut self, slots: &Range<Slot>) -> Option<&mut Segment> {
        let index = self.0.partition_point(|segment| segment.slots.start < slots.start);
        self.0.get_mut(index).filter(|segment| segment.slots == *slots)
    }

    /// Returns the longest prefix in which each result starts from the state in which the one before it has ended. By induction
    /// these are the results of one sequential run.
    pub fn get_accepted_segments(&self) -> &[Segment] {
        let mut end_state = None;
        let is_linked = |segment: &&Segment| {
            segment.hashes.is_some_and(|hashes| hashes.start_state == end_state.replace(hashes.end_state))
        };
        &self.0[..self.0.iter().take_while(is_linked).count()]
    }

    /// If the segment after the accepted ones has a result, which then starts from another state: returns the index of the last
    /// accepted one, and the number of boundaries to drop after it.
    ///
    /// That number doubles with each mismatch of one segment, because a plan can be wrong from some slot on. The repetitions
    /// then take at most twice the time of a sequential run.
    pub fn find_mismatch(&self, required_end_slot: Slot) -> Option<(usize, usize)> {
        let index = self.get_accepted_segments().len();
        self.0.get(index)?.hashes?;
        let required_segments =
            self.0[index + 1..].iter().take_while(|segment| segment.slots.start < required_end_slot);
        Some((index - 1, 1 + required_segments.take(self.0[index - 1].dropped_boundary_count).count()))
    }

    /// Replaces the segment at `index` and the next `boundary_count` by one without a result. Returns their slots.
    pub fn join_segments(&mut self, index: usize, boundary_count: usize) -> Vec<Range<Slot>> {
        let parts = Vec::from_iter(self.0.drain(index..=index + boundary_count));
        let segment = Segment {
            slots: parts[0].slots.start..parts[boundary_count].slots.end,
            dropped_boundary_count: boundary_count
                + parts.iter().map(|part| part.dropped_boundary_count).sum::<usize>(),
            is_final_attempt: false,
            is_guided: parts.iter().all(|part| part.is_guided),
            hashes: None,
        };
        self.0.insert(index, segment);
        parts.into_iter().map(|part| part.slots).collect()
    }

    pub fn truncate(&mut self, segment_count: usize) {
        self.0.truncate(segment_count);
    }

    /// Returns the accepted segment that starts at `slot`, once no mismatch can replace it. The segments from `required_end_slot`
    /// on do not run, so the one before them waits for none.
    pub fn find_settled_segment(&self, slot: Slot, required_end_slot: Slot) -> Option<&Segment> {
        let accepted = self.get_accepted_segments();
        let index = accepted.binary_search_by_key(&slot, |segment| segment.slots.start).ok()?;
        Some(&accepted[index]).filter(|segment| index + 1 < accepted.len() || segment.slots.end >= required_end_slot)
    }
}

/// Returns the slots as users count them, such as `slots 8-15`.
pub fn describe_slots(slots: &Range<Slot>) -> String {
    format!("slots {}-{}", slots.start, slots.end - 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each segment has 10 slots. A result is the first byte of its start and of its end state, with 0 for genesis.
    fn create_list(results: &[Option<(u8, u8)>]) -> SegmentList {
        let mut list = SegmentList::default();
        for result in results {
            list.add_segment(list.get_end_slot() + 10);
            list.0.last_mut().unwrap().hashes = result.map(|(start, end)| ResultHashes {
                start_state: (start > 0).then_some(Digest([start; 32])),
                end_state: Digest([end; 32]),
                blocks: Digest::default(),
                events: Digest::default(),
            });
        }
        list
    }

    #[test]
    fn acceptance_stops_at_a_missing_result_and_at_another_start_state() {
        for (results, expected_count, expected_mismatch) in [
            ([Some((0, 1)), Some((1, 2)), Some((2, 3))], 3, None),
            ([Some((0, 1)), None, Some((2, 3))], 1, None),
            ([None, Some((1, 2)), Some((9, 3))], 0, None),
            ([Some((0, 1)), Some((9, 2)), Some((2, 3))], 1, Some((0, 1))),
        ] {
            let list = create_list(&results);
            assert_eq!(
                (list.get_accepted_segments().len(), list.find_mismatch(Slot(30))),
                (expected_count, expected_mismatch)
            );
        }
    }

    #[test]
    fn dropped_boundary_joins_two_segments_and_keeps_the_later_results() {
        let mut list = create_list(&[Some((0, 1)), Some((1, 2)), Some((9, 3)), Some((3, 4))]);
        assert_eq!(list.find_mismatch(Slot(40)), Some((1, 1)));
        list.join_segments(1, 1);
        assert!(list.find_segment(&(Slot(10)..Slot(20))).is_none());
        let hashes = create_list(&[Some((1, 3))]).0[0].hashes;
        assert_eq!(std::mem::replace(&mut list.find_segment(&(Slot(10)..Slot(30))).unwrap().hashes, hashes), None);
        assert_eq!(list.get_accepted_segments().len(), 3);
    }

    #[test]
    fn plan_that_stays_wrong_loses_twice_as_many_boundaries_each_time() {
        let mut list = create_list(&[[Some((0, 1))].as_slice(), &[Some((9, 9)); 20]].concat());
        let (hashes, mut counts) = (list.0[0].hashes, Vec::new());
        while let Some((index, boundary_count)) =
            list.find_mismatch(Slot(200)).filter(|_| list.0[0].slots.end < Slot(200))
        {
            list.join_segments(index, boundary_count);
            list.0[0].hashes = hashes;
            counts.push(boundary_count);
        }
        assert_eq!(counts, [1, 2, 4, 8, 4]);
    }

    #[test]
    fn segment_is_settled_only_by_its_successor_or_as_the_last_required_one() {
        let list = create_list(&[Some((0, 1)), Some((1, 2)), None]);
        let is_settled = |slot, end_slot| list.find_settled_segment(Slot(slot), Slot(end_slot)).is_some();
        assert_eq!(
            [is_settled(0, 30), is_settled(10, 30), is_settled(10, 20), is_settled(20, 30)],
            [true, false, true, false]
        );
    }
}
