"""Computes the benchmark's figures from the result files of one run."""

import statistics
from collections.abc import Iterable
from dataclasses import dataclass

from run_results import Histogram, Row, RunResults, compute_percentile

# A proof is near the deadline if its median arrival is within this share of the slot: 50 ms of 1.2 s.
NEAR_DEADLINE_SLOT_SHARE = 1 / 24
HOST_DELAY_LIMIT_MS = 5.0
MIN_SAVED_SHARE = 0.999
MIN_RESOURCE_SAMPLE_COUNT = 3


@dataclass
class HostDelay:
    """The distribution over slots of `proof_host_lateness_p99_ms`."""

    slot_count: int
    median_ms: float
    max_ms: float
    over_limit_slot_count: int


@dataclass
class SlotFigures:
    """The figures of a set of slots."""

    time_to_save_p50_ms: float | None
    time_to_save_p99_ms: float | None
    slot_count: int
    # Of `slot_count`: proven, and saved in the following slot.
    saved_in_next_slot_count: int
    empty_slot_count: int
    host_delay: HostDelay | None
    host_delay_near_deadline: HostDelay | None
    wall_ms_per_slot: float | None = None


@dataclass
class RunFigures:
    core_seconds_per_slot: float
    wall_time_to_save_p99_ms: float | None
    mean_validator_memory_mb: float | None
    max_validator_memory_mb: float | None
    timing_valid: bool
    overloaded_slot_count: int
    holds_clock: bool
    # The counts of proven slots cover only fault-free slots.
    slots: SlotFigures
    # Of the wall time of single fault-free slots.
    wall_slot_p50_ms: float | None = None
    wall_slot_p99_ms: float | None = None


def summarize_host_delay(rows: Iterable[Row]) -> HostDelay | None:
    delays = [float(row["proof_host_lateness_p99_ms"]) for row in rows if row["proof_host_lateness_p99_ms"]]
    if not delays:
        return None
    over_limit_count = sum(delay > HOST_DELAY_LIMIT_MS for delay in delays)
    return HostDelay(len(delays), statistics.median(delays), max(delays), over_limit_count)


def summarize_slots(run: RunResults, save_times: Histogram, block_rows: list[Row], rows: list[Row]) -> SlotFigures:
    """Counts outcomes in `block_rows`, and takes host delays from `rows`."""
    bins = list(save_times)
    deadline_ms, margin_ms = run.summary["observation_deadline_ms"], run.summary["slot_ms"] * NEAR_DEADLINE_SLOT_SHARE
    return SlotFigures(
        time_to_save_p50_ms=compute_percentile(bins, 50),
        time_to_save_p99_ms=compute_percentile(bins, 99),
        slot_count=len(block_rows),
        saved_in_next_slot_count=sum(
            row["outcome"] == "proven" and row["saved_in_slot"] == str(int(row["slot"]) + 1) for row in block_rows
        ),
        empty_slot_count=sum(row["outcome"] == "empty" for row in block_rows),
        host_delay=summarize_host_delay(rows),
        host_delay_near_deadline=summarize_host_delay(
            row for row in rows if abs(float(row["proof_p50_ms"] or "inf") - deadline_ms) <= margin_ms
        ),
    )


def summarize_phase(run: RunResults, save_times: dict[int, Histogram], phase: range) -> SlotFigures:
    """Pools the blocks whose save is due during `phase`, which are those of the preceding slots, over all nodes."""
    block_rows = [row for row in run.rows if int(row["slot"]) + 1 in phase]
    bins = [pair for row in block_rows for pair in save_times.get(int(row["slot"]), [])]
    return summarize_slots(run, bins, block_rows, [row for row in run.rows if int(row["slot"]) in phase])


def find_repair_phases(run: RunResults) -> dict[str, range]:
    """Returns the slots before and during the repair of shards, or nothing if there was none."""
    slots = [int(row["slot"]) for row in run.rows if int(row.get("repaired_shard_count") or 0)]
    return {"before": range(2, slots[0]), "repairing": range(slots[0], slots[-1] + 1)} if slots else {}


def fit_core_seconds(resource_rows: list[Row], slot_count: int) -> float | None:
    """Returns the least-squares slope of CPU time over slots 2 to `slot_count`; None with too few samples."""
    samples = [row for row in resource_rows if 2 <= int(row["slot"]) <= slot_count]
    slots = [int(row["slot"]) for row in samples]
    if len(set(slots)) < MIN_RESOURCE_SAMPLE_COUNT:
        return None
    cpu_seconds = [float(row["node_cpu_seconds"]) + float(row["supervisor_cpu_seconds"]) for row in samples]
    return statistics.linear_regression(slots, cpu_seconds).slope


def summarize_run(run: RunResults, resource_rows: list[Row], has_clients: bool) -> RunFigures:
    summary = run.summary
    fault_free_rows = [row for row in run.rows if not row["fault"]]
    slots = summarize_slots(run, summary["histograms"]["time_to_save_ms"], fault_free_rows, run.rows)
    # The summary's mean includes the extra slots, in which clients run their final audit and then exit.
    fitted_seconds = fit_core_seconds(resource_rows, summary["slot_count"]) if has_clients else None

    def get_peak_mb(column: str) -> float | None:
        return max((int(row[column]) / 1e6 for row in resource_rows), default=None)

    return RunFigures(
        core_seconds_per_slot=fitted_seconds or summary["cpu_seconds_per_slot"],
        wall_time_to_save_p99_ms=(summary.get("wall_time_to_save_ms") or {}).get("p99"),
        mean_validator_memory_mb=get_peak_mb("mean_validator_memory_bytes"),
        max_validator_memory_mb=get_peak_mb("max_validator_memory_bytes"),
        timing_valid=summary["timing_valid"],
        overloaded_slot_count=summary["host_overloaded_slots"]["slot_count"],
        holds_clock=summary["timing_valid"]
        and not run.list_failures()
        and slots.saved_in_next_slot_count >= MIN_SAVED_SHARE * slots.slot_count,
        slots=slots,
    )
