#!/usr/bin/env python3
"""Runs two scenarios on both engines and compares the results. Exits with 1 if a difference exceeds its limit.

It needs an otherwise idle machine that carries 1,000 live validators, and takes about three minutes.
"""

import argparse
import itertools
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

from run_results import RunResults, compute_percentile, read_results

DEADLINE_MS = 900.0
OUTCOME_MARGIN_MS = 50.0
MAX_COST_DIFFERENCE_MS = 10.0
MAX_ARRIVAL_DIFFERENCE = 0.2


def run_scenario(binary: str, engine: str, arguments: list[str], parent_directory: str) -> RunResults:
    with tempfile.TemporaryDirectory(dir=parent_directory) as output_directory:
        command = [binary, "run", *arguments, "--engine", engine, "--output", output_directory]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        run = read_results(Path(output_directory))
    if run is None or run.list_failures():
        sys.exit(f"{' '.join(command)} exited with {result.returncode}:\n{result.stdout}{result.stderr[-2000:]}")
    if not run.summary["timing_valid"]:
        slot_count = run.summary["host_overloaded_slots"]["slot_count"]
        print(f"note: the host delayed {slot_count} slots of the {engine} run, which adds to the difference")
    return run


def estimate_half_timely_cost(run: RunResults) -> float:
    """Returns the cost that best separates the slots in which most validators were timely from the other slots."""
    slots = sorted(
        (float(row["proving_cost_ms"]), 2 * int(row["timely_count"]) >= run.summary["validator_count"])
        for row in run.rows
        if row["proving_cost_ms"]
    )
    thresholds = [(lower[0] + upper[0]) / 2 for lower, upper in itertools.pairwise(slots)]
    error_counts = [sum((cost < threshold) != is_timely for cost, is_timely in slots) for threshold in thresholds]
    return statistics.median(
        threshold for threshold, count in zip(thresholds, error_counts) if count == min(error_counts)
    )


def compare_deadline(live: RunResults, virtual: RunResults) -> bool:
    live_cost, virtual_cost = estimate_half_timely_cost(live), estimate_half_timely_cost(virtual)
    print(f"cost at which half are timely: live {live_cost:.1f} ms, virtual {virtual_cost:.1f} ms")
    pairs = [
        (live_row, virtual_row)
        for live_row, virtual_row in zip(live.rows, virtual.rows, strict=True)
        if abs(float(virtual_row["proof_p50_ms"] or "inf") - DEADLINE_MS) > OUTCOME_MARGIN_MS
    ]
    match_count = sum(live_row["outcome"] == virtual_row["outcome"] for live_row, virtual_row in pairs)
    print(f"outcomes more than {OUTCOME_MARGIN_MS:.0f} ms from the deadline: {match_count} of {len(pairs)} match")
    return abs(live_cost - virtual_cost) <= MAX_COST_DIFFERENCE_MS and 0 < match_count == len(pairs)


def compare_arrival(live: RunResults, virtual: RunResults) -> bool:
    differences = []
    for name, percent in [("p50", 50), ("p99", 99)]:
        live_ms, virtual_ms = (
            compute_percentile(run.summary["histograms"]["payload_arrival_ms"], percent) for run in (live, virtual)
        )
        if live_ms is None or virtual_ms is None:
            raise ValueError("the payload arrival histogram is empty")
        differences.append(virtual_ms / live_ms - 1)
        print(f"payload arrival {name}: live {live_ms:.1f} ms, virtual {virtual_ms:.1f} ms ({differences[-1]:+.0%})")
    return all(abs(difference) <= MAX_ARRIVAL_DIFFERENCE for difference in differences)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/slotsim")
    parser.add_argument("--directory", default=".", help="parent of the temporary run directories")
    parser.add_argument("--only", choices=["deadline", "arrival"])
    options = parser.parse_args()
    deadline_arguments = ["standard", "--slots", "80", "--set", "faults=[]"]
    deadline_arguments += ["--set", 'prover.cost={ uniform = ["790ms", "970ms"] }']
    arrival_arguments = ["standard", "--slots", "40", "--set", "faults=[]", "--set", "validators.count=200"]
    comparisons = [("deadline", deadline_arguments, compare_deadline), ("arrival", arrival_arguments, compare_arrival)]
    verdicts = [
        compare(*(run_scenario(options.binary, engine, arguments, options.directory) for engine in ("live", "virtual")))
        for name, arguments, compare in comparisons
        if options.only in (None, name)
    ]
    print("the engines agree" if all(verdicts) else "the engines differ by more than a limit")
    return 0 if all(verdicts) else 1


if __name__ == "__main__":
    sys.exit(main())
