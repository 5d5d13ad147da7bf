//! The property that no reason, cause or figure contradicts its own row or the summary.
//!
//! It reads only what a user sees: the rows and the summary. The matches are exhaustive, so a new reason or cause
//! needs its condition here.

use slotsim_results::{LossCause, Reason, RowOutcome, SlotRow, Stall, StallCause, Summary};
use slotsim_types::Stake;
use std::collections::BTreeMap;

/// A builder that catches up during a slot misses that slot, and may miss the bid cutoff of the next.
const BID_DELAY_SLOTS: f64 = 2.0;

/// Returns the first contradiction in the results of a complete run.
pub fn find_contradiction(summary: &Summary, rows: &[SlotRow]) -> Option<String> {
    let validator_count = u64::from(summary.validator_count);
    let [min_quorum_count, max_quorum_count] = count_quorum_members(summary);
    let results = Results { summary, rows, validator_count, min_quorum_count, max_quorum_count };
    let describe_row = |row| Some(format!("{} contradicts {row:?}", find_failure(results.list_row_conditions(row))?));
    let stall = || summary.stalls.iter().find(|stall| !results.fits_stall(stall));
    (rows.iter().find_map(describe_row))
        .or_else(|| Some(format!("{:?} contradicts its rows", stall()?)))
        .or_else(|| Some(format!("{} contradicts the rows", find_failure(results.list_summary_conditions())?)))
}

/// The name of a column or field, and whether its value is consistent.
type Condition = (&'static str, bool);

fn find_failure(conditions: Vec<Condition>) -> Option<&'static str> {
    conditions.into_iter().find_map(|(name, is_consistent)| (!is_consistent).then_some(name))
}

struct Results<'a> {
    summary: &'a Summary,
    rows: &'a [SlotRow],
    validator_count: u64,
    /// Fewer validators than this are no quorum, and the next number of them always are.
    min_quorum_count: u64,
    max_quorum_count: u64,
}

/// Returns the sizes of the quorums of the largest and of the smallest validators.
fn count_quorum_members(summary: &Summary) -> [u64; 2] {
    let mut stakes = match &summary.stakes {
        Some(stakes) => stakes.iter().map(|stake| stake.amount).collect(),
        None => vec![1; summary.validator_count as usize],
    };
    stakes.sort_unstable();
    let total_stake: Stake = stakes.iter().sum();
    [(); 2].map(|()| {
        stakes.reverse();
        let mut stake = 0;
        stakes
            .iter()
            .take_while(|&member| {
                stake += member;
                stake - member < total_stake - total_stake / 3
            })
            .count() as u64
    })
}

fn has_fault(row: &SlotRow, kind: &str) -> bool {
    row.fault.split('+').any(|known| known == kind)
}

fn has_clock_fault(row: &SlotRow) -> bool {
    has_fault(row, "clock-offset") || has_fault(row, "clock-drift")
}

fn has_block(row: &SlotRow) -> bool {
    row.block_id.or(row.victim_block_id).is_some() || row.block_received_count > 0 || row.prevote_count > 0
}

fn is_certified(row: &SlotRow) -> bool {
    row.prevote_certificate_ms.is_some() || row.vote_count > 0
}

fn count_values<T: Ord>(values: impl Iterator<Item = T>) -> BTreeMap<T, u64> {
    let mut counts = BTreeMap::new();
    values.for_each(|value| *counts.entry(value).or_default() += 1);
    counts
}

/// A row's columns for the arrivals of one item.
struct ArrivalColumns {
    sample_count: u64,
    /// Each percent with its time.
    percentiles: Vec<(u64, Option<f64>)>,
}

impl ArrivalColumns {
    /// Returns the lowest number of missing arrivals that explains the empty percentiles. Missing arrivals rank last.
    fn compute_min_missing_count(&self) -> u64 {
        let first_empty = self.percentiles.iter().find(|(_, time)| time.is_none() && self.sample_count > 0);
        first_empty.map_or(0, |(percent, _)| self.sample_count * 100 / percent + 1 - self.sample_count)
    }
}

/// Returns the columns of the block, the payload and the proof.
fn list_arrival_columns(row: &SlotRow) -> [ArrivalColumns; 3] {
    let payload_times =
        [row.payload_p10_ms, row.payload_p50_ms, row.payload_p90_ms, row.payload_p99_ms, row.payload_max_ms];
    [
        (row.block_received_count, vec![(50, row.block_p50_ms), (99, row.block_p99_ms)]),
        (row.payload_received_count, [10, 50, 90, 99, 100].into_iter().zip(payload_times).collect()),
        (row.proof_received_count, vec![(50, row.proof_p50_ms), (99, row.proof_p99_ms)]),
    ]
    .map(|(sample_count, percentiles)| ArrivalColumns { sample_count, percentiles })
}

impl Results<'_> {
    fn iter_measured_rows(&self) -> impl Iterator<Item = &SlotRow> + Clone {
        self.rows.iter().filter(|row| !row.is_marked() && row.slot > self.summary.slots.warmup_slots)
    }

    fn list_row_conditions(&self, row: &SlotRow) -> Vec<Condition> {
        let signer_counts = [row.timely_count, row.prevote_count, row.vote_count, row.down_validator_count];
        let received_counts = [row.block_received_count, row.payload_received_count, row.proof_received_count];
        let mut counts = signer_counts.map(u64::from).into_iter().chain(received_counts);
        let [block, payload, proof] = list_arrival_columns(row);
        let save_times = [row.time_to_save_p50_ms, row.time_to_save_p99_ms, row.time_to_save_max_ms];
        // An unknown time to save is later than every known one.
        let save_times = save_times.map(|time| time.unwrap_or(f64::INFINITY));
        let first_save_ms = row.saved_in_slot.unwrap_or(0).saturating_sub(row.slot + 2) as f64 * self.summary.slot_ms;
        vec![
            ("a count above validator_count", counts.all(|count| count <= self.validator_count)),
            ("timely_count", u64::from(row.timely_count) <= row.block_received_count.min(row.proof_received_count)),
            ("block_received_count", self.fits_percentiles(row, &block)),
            ("payload_received_count", self.fits_percentiles(row, &payload)),
            ("proof_received_count", self.fits_percentiles(row, &proof)),
            ("the time to save", save_times.is_sorted() && save_times[2] >= first_save_ms),
            // Only `withhold-payload` releases the rest after the slot.
            (
                "false_acceptance_count",
                row.false_acceptance_count.is_none_or(|count| {
                    count >= row.timely_count
                        && (row.outcome != RowOutcome::Proven || has_fault(row, "withhold-payload"))
                }),
            ),
            ("the reason", self.fits_reason(row)),
            (
                "loss_cause",
                row.loss_cause.map_or(row.outcome != RowOutcome::Empty, |cause| self.fits_cause(row, cause)),
            ),
        ]
    }

    /// Returns whether the percentiles increase and have samples. One is empty only if it can fall among the running
    /// validators without an arrival.
    fn fits_percentiles(&self, row: &SlotRow, columns: &ArrivalColumns) -> bool {
        let mut times = columns.percentiles.iter().map(|&(_, time)| time);
        // A validator can report an arrival and go down in the same slot, so the two counts can overlap.
        let excluded_count = columns.sample_count.max(row.down_validator_count.into());
        times.clone().map(|time| time.unwrap_or(f64::INFINITY)).is_sorted()
            && (columns.sample_count > 0 || times.all(|time| time.is_none()))
            && excluded_count + columns.compute_min_missing_count() <= self.validator_count
    }

    /// Returns whether `missing_arrivals` and `late_arrivals`, which count only running, honest validators, explain the
    /// empty percentiles of all measured rows.
    fn fits_missing_arrivals(&self) -> bool {
        let (missing, late) = (self.summary.histograms.missing_arrivals, self.summary.histograms.late_arrivals);
        let rows: Vec<_> = self.iter_measured_rows().map(list_arrival_columns).collect();
        [
            missing.block_count + late.block_count,
            missing.payload_count + late.payload_count,
            missing.proof_count + late.proof_count,
        ]
        .into_iter()
        .enumerate()
        .all(|(index, count)| {
            rows.iter().map(|columns| columns[index].compute_min_missing_count()).sum::<u64>() <= count
        })
    }

    /// Returns whether a validator that froze a view can have lacked an item at `deadline_ms`.
    fn can_be_late(&self, received_count: u64, last_arrival_ms: Option<f64>, deadline_ms: f64) -> bool {
        received_count < self.validator_count || last_arrival_ms > Some(deadline_ms)
    }

    /// Returns whether the row shows that Q validators had the block by the prevote deadline.
    fn has_block_reached_quorum(&self, row: &SlotRow) -> bool {
        row.block_p99_ms.is_some_and(|time| time <= self.summary.prevote_deadline_ms)
            && (row.block_received_count * 99).div_ceil(100) >= self.max_quorum_count
    }

    fn has_restarts(&self) -> bool {
        self.summary.recovery_slots.caught_up.is_some() || self.summary.recovery_slots.unfinished_count > 0
    }

    fn fits_reason(&self, row: &SlotRow) -> bool {
        let [is_proven, is_noop, is_empty] =
            [RowOutcome::Proven, RowOutcome::Noop, RowOutcome::Empty].map(|outcome| row.outcome == outcome);
        let (timely_count, view_count) = (u64::from(row.timely_count), row.block_received_count);
        let has_late_view = (is_proven || is_noop) && timely_count < view_count;
        let is_all_late = is_noop && has_late_view && timely_count == 0;
        let has_payload = row.payload_received_count > 0;
        let proof_deadline_ms = self.summary.observation_deadline_ms;
        let payload_deadline_ms = self.summary.payload_deadline_ms.unwrap_or(proof_deadline_ms);
        // From 100 samples on, the 99th percentile is not the last one.
        let can_proof_be_late = row.proof_received_count >= 100
            || self.can_be_late(row.proof_received_count, row.proof_p99_ms, proof_deadline_ms);
        let is_uncertified = is_empty && has_block(row) && !is_certified(row);
        let lacks_prevotes = is_uncertified && u64::from(row.prevote_count) < self.max_quorum_count;
        match row.reason {
            Reason::Timely => is_proven && timely_count >= self.min_quorum_count,
            Reason::SplitView => {
                has_late_view
                    && timely_count > 0
                    && (is_noop || timely_count < self.max_quorum_count)
                    && can_proof_be_late
            }
            Reason::ViewsMissing => match is_proven {
                true => view_count < self.max_quorum_count,
                false => is_noop && (view_count < self.max_quorum_count || timely_count == view_count),
            },
            Reason::LateProofAccepted => {
                is_proven && self.summary.promises.validity.violations.iter().any(|finding| finding.slot == row.slot)
            }
            Reason::DataUncertain => is_noop && timely_count > 0,
            Reason::TimelyProofDropped => is_noop && timely_count >= self.min_quorum_count,
            Reason::PayloadEvicted | Reason::ViewsEarly | Reason::RuleRefused => {
                has_late_view && has_payload && row.proof_received_count >= view_count
            }
            Reason::ShardsWithheld => is_noop && row.false_acceptance_count.is_some(),
            Reason::PayloadMissing => is_all_late && !has_payload,
            Reason::PayloadLate => {
                has_late_view && self.can_be_late(row.payload_received_count, row.payload_max_ms, payload_deadline_ms)
            }
            Reason::ProofMissing => {
                is_all_late && has_payload && row.proof_received_count == 0 && row.proof_release_ms.is_none()
            }
            Reason::ProofInvalid => is_all_late && has_payload && row.proof_received_count == 0,
            Reason::ProofLate => is_all_late && has_payload && can_proof_be_late,
            Reason::ProposerDown => is_empty && !has_block(row) && row.proposer_down,
            Reason::NoBlock => is_empty && !has_block(row) && !row.proposer_down,
            Reason::OutcomeRejected
            | Reason::ShardMissing
            | Reason::ParentProofMissing
            | Reason::BelowLock
            | Reason::NoQuorum => lacks_prevotes,
            Reason::BlockLate => lacks_prevotes && !self.has_block_reached_quorum(row),
            Reason::ValidatorsBehind => lacks_prevotes && view_count > 0,
            Reason::ValidatorsRecovering => lacks_prevotes && self.has_restarts(),
            Reason::PrevotesLate => is_uncertified && u64::from(row.prevote_count) >= self.min_quorum_count,
            Reason::Orphaned => is_empty && is_certified(row),
            Reason::Unsaved => row.outcome == RowOutcome::Unsaved && row.saved_in_slot.is_none(),
        }
    }

    fn fits_cause(&self, row: &SlotRow, cause: LossCause) -> bool {
        // The reason names a refusal only if the block would have had a quorum without any refusal.
        let has_reason = |reason| row.reason == reason || row.reason == Reason::NoQuorum;
        let lacks_prevotes = has_block(row) && u64::from(row.prevote_count) < self.max_quorum_count;
        row.outcome == RowOutcome::Empty
            && match cause {
                LossCause::ProposerDown => row.proposer_down,
                LossCause::ProposerPaused => !row.proposer_down && has_fault(row, "pause"),
                LossCause::NoBid => row.reason == Reason::NoBlock,
                LossCause::BidsRefused if row.reason == Reason::NoBlock => true,
                LossCause::CompetingBlocks => lacks_prevotes,
                LossCause::ValidatorsDown if row.reason == Reason::NoBlock => self
                    .rows
                    .iter()
                    .any(|it| (it.slot..=it.slot + 1).contains(&row.slot) && self.can_lack_validators(it)),
                LossCause::ValidatorsDown => lacks_prevotes && self.can_lack_validators(row),
                LossCause::BlockLate => has_reason(Reason::BlockLate) && !self.has_block_reached_quorum(row),
                LossCause::ValidatorsBehind => has_reason(Reason::ValidatorsBehind) && row.block_received_count > 0,
                LossCause::BelowLock => has_reason(Reason::BelowLock),
                LossCause::NoEvidence => has_reason(Reason::OutcomeRejected) && row.evidence_delay_ms.is_none(),
                LossCause::EvidenceLate | LossCause::BidLate | LossCause::BidsRefused => {
                    has_reason(Reason::OutcomeRejected) && row.evidence_delay_ms.is_some()
                }
                LossCause::ParentShardLate => has_reason(Reason::ShardMissing),
                LossCause::ParentProofLate => has_reason(Reason::ParentProofMissing),
                LossCause::ClocksDiffer => {
                    (row.reason == Reason::NoBlock || lacks_prevotes)
                        && self.rows.iter().any(|other| other.slot <= row.slot && has_clock_fault(other))
                }
                LossCause::PrevotesLate => row.reason == Reason::PrevotesLate,
                LossCause::CertificateLate => row.reason == Reason::Orphaned,
            }
    }

    fn can_lack_validators(&self, row: &SlotRow) -> bool {
        row.down_validator_count > 0 || has_fault(row, "pause") || self.has_restarts()
    }

    /// A stall has the cause of most of its slots, so one row must show that cause.
    fn fits_stall(&self, stall: &Stall) -> bool {
        let slots = stall.first_slot..=stall.last_slot;
        let shows_cause = |row: &SlotRow| match stall.cause {
            StallCause::ClocksAhead => self.rows.iter().any(has_clock_fault),
            StallCause::ValidatorsDown => self.can_lack_validators(row),
            StallCause::BuildersDown | StallCause::BuildersWithoutState => !has_block(row),
            StallCause::BlocksRefused => has_block(row) && !is_certified(row),
            StallCause::Partition => has_fault(row, "partition"),
            StallCause::ProposersDown => row.proposer_down || has_fault(row, "pause"),
            StallCause::ClocksBehind => has_clock_fault(row),
            StallCause::Overload => self.summary.queue_drop_count > Some(0),
            StallCause::NoBlock => row.reason == Reason::NoBlock,
            StallCause::NoQuorum => has_block(row),
        };
        let is_saved_meanwhile = |row: &SlotRow| row.saved_in_slot.is_some_and(|slot| slots.contains(&slot));
        // Clocks that are ahead save the slots up to a future block at once, which is no progress.
        (stall.cause == StallCause::ClocksAhead || !self.rows.iter().any(is_saved_meanwhile))
            && (stall.last_slot > self.summary.slot_count
                || self.rows.iter().filter(|row| slots.contains(&row.slot)).any(shows_cause))
    }

    fn list_summary_conditions(&self) -> Vec<Condition> {
        let (summary, slots) = (self.summary, &self.summary.slots);
        let iter_rows = |outcome| self.iter_measured_rows().filter(move |row| row.outcome == outcome);
        let count_reasons = |outcome| count_values(iter_rows(outcome).map(|row| row.reason));
        let outcomes = [RowOutcome::Proven, RowOutcome::Noop, RowOutcome::Empty, RowOutcome::Unsaved];
        let outcome_counts = [slots.outcomes.proven, slots.outcomes.noop, slots.outcomes.empty, slots.outcomes.unsaved];
        let down_count = iter_rows(RowOutcome::Empty).filter(|row| row.proposer_down).count() as u64;
        let save_times =
            self.iter_measured_rows().filter(|row| row.block_id.is_some()).map(|row| row.time_to_save_max_ms);
        let row_max_ms = save_times.clone().flatten().reduce(f64::max);
        let max_ms = summary.time_to_save_ms.and_then(|times| times.max);
        let is_max_unknown = max_ms.is_none() && summary.histograms.missing_save_count > 0;
        vec![
            (
                "outcomes",
                outcome_counts
                    == outcomes.map(|outcome| self.rows.iter().filter(|row| row.outcome == outcome).count() as u64),
            ),
            ("noop_reasons", slots.noop_reasons == count_reasons(RowOutcome::Noop)),
            ("empty_reasons", slots.empty_reasons == count_reasons(RowOutcome::Empty)),
            (
                "loss_causes",
                slots.loss_causes == count_values(self.iter_measured_rows().filter_map(|row| row.loss_cause)),
            ),
            ("lost_slots", slots.lost_slots.proposer_down == down_count),
            (
                "time_to_save_ms",
                row_max_ms == max_ms
                    || ((row_max_ms < max_ms || is_max_unknown) && save_times.clone().any(|time| time.is_none())),
            ),
            ("missing_arrivals", self.fits_missing_arrivals()),
            ("recovery_slots", summary.stalls.iter().all(|stall| self.fits_recovery(stall))),
        ]
    }

    /// Once every crashed node has restarted, bids are absent only until a builder has caught up.
    fn fits_recovery(&self, stall: &Stall) -> bool {
        let recovery = &self.summary.recovery_slots;
        let rows = self.rows.iter().filter(|row| (stall.first_slot..=stall.last_slot).contains(&row.slot));
        let slot_count =
            rows.filter(|row| row.fault.is_empty() && row.loss_cause == Some(LossCause::NoBid)).count() as f64;
        let has_only_crashes = self.rows.iter().all(|row| matches!(&*row.fault, "" | "crash"));
        !(has_only_crashes && recovery.unfinished_count == 0)
            || recovery.caught_up.is_none_or(|slots| slot_count <= slots.max + BID_DELAY_SLOTS)
    }
}
