#!/usr/bin/env python3
"""Runs scenarios at 1,000 validators on both engines and compares the results.

Exits with 1 if a run does not exit with 0 or a difference exceeds its limit. The machine need not be idle.
"""

import argparse
import itertools
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

from run_results import RunResults, compute_percentile, read_results

OUTCOME_MARGIN_MS = 10.0
MAX_COST_DIFFERENCE_MS = 3.0
MAX_TIME_DIFFERENCE = 0.2

# `noop-run` keeps its own length, which its faults need. `deadline` spreads the proofs around the deadline.
CASES = {
    "standard": ["standard", "--slots", "30"],
    "max-payload": ["max-payload", "--slots", "30"],
    "prover-killer": ["prover-killer", "--slots", "30"],
    "noop-run": ["noop-run"],
    "deadline": ["max-payload", "--slots", "60", "--set", 'prover.cost={ uniform = ["840ms", "920ms"] }'],
}


def run_scenario(binary: str, arguments: list[str], parent_directory: str) -> RunResults | None:
    """Returns None, and prints the output, unless the run exits with 0."""
    with tempfile.TemporaryDirectory(dir=parent_directory) as output_directory:
        command = [binary, "run", *arguments, "--output", output_directory]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        if result.returncode == 0:
            return read_results(Path(output_directory))
    print(f"{' '.join(command)} exited with {result.returncode}:\n{result.stdout}{result.stderr[-2000:]}")
    return None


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


def compare_costs(live: RunResults, virtual: RunResults) -> tuple[bool, str]:
    live_cost, virtual_cost = estimate_half_timely_cost(live), estimate_half_timely_cost(virtual)
    description = f"half are timely at a cost of {live_cost:.1f} ms, virtual {virtual_cost:.1f} ms"
    return abs(live_cost - virtual_cost) <= MAX_COST_DIFFERENCE_MS, description


def compare_outcomes(live: RunResults, virtual: RunResults) -> tuple[bool, str]:
    """Compares the slots whose median proof arrival on the virtual engine is not near the deadline."""
    deadline_ms = virtual.summary["observation_deadline_ms"]
    matches = [
        live_row["outcome"] == virtual_row["outcome"]
        for live_row, virtual_row in zip(live.rows, virtual.rows, strict=True)
        if abs(float(virtual_row["proof_p50_ms"] or "inf") - deadline_ms) > OUTCOME_MARGIN_MS
    ]
    return 0 < sum(matches) == len(matches), f"{sum(matches)} of {len(matches)} outcomes match"


def compare_times(live: RunResults, virtual: RunResults) -> tuple[bool, str]:
    """Compares the p50 and the p99 of block, payload and proof arrival and of the time to save."""
    differences = []
    for name, percent in itertools.product(virtual.summary["histograms"], [50, 99]):
        live_ms, virtual_ms = (compute_percentile(run.summary["histograms"][name], percent) for run in (live, virtual))
        if live_ms is None or not virtual_ms:
            return False, f"{name} has no p{percent}"
        differences.append((live_ms / virtual_ms - 1, f"{name} p{percent} {live_ms:.1f}, virtual {virtual_ms:.1f}"))
    difference, description = max(differences, key=lambda pair: abs(pair[0]))
    return abs(difference) <= MAX_TIME_DIFFERENCE, f"largest difference {difference:+.1%} ({description})"


def compare_case(options: argparse.Namespace, name: str, seed: int) -> bool:
    arguments = [*CASES[name], "--seed", str(seed), *(f"--set={assignment}" for assignment in options.set)]
    live, virtual = (
        run_scenario(options.binary, [*arguments, *engine_arguments], options.directory)
        for engine_arguments in (["--clock", options.clock], ["--engine", "virtual"])
    )
    if live is None or virtual is None:
        return False
    comparisons = [compare_times, compare_outcomes, *([compare_costs] if name == "deadline" else [])]
    verdicts, descriptions = zip(*(compare(live, virtual) for compare in comparisons), strict=True)
    wall_ms = live.summary["engine_figures"]["wall_ms_per_slot"]
    verdict = "agree" if all(verdicts) else "DIFFER"
    print(f"{name}, seed {seed}: {verdict}; {'; '.join(descriptions)}; {wall_ms:.0f} ms a slot", flush=True)
    return all(verdicts)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/slotsim")
    parser.add_argument("--directory", default=".", help="parent of the temporary run directories")
    parser.add_argument("--only", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--seeds", type=int, nargs="+", default=[1], help="each case runs once for each seed")
    parser.add_argument("--clock", choices=["fast", "paced", "wall"], default="fast")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="as for `slotsim run`")
    options = parser.parse_args()
    verdicts = [compare_case(options, name, seed) for seed in options.seeds for name in options.only]
    print(f"the engines agree in {sum(verdicts)} of {len(verdicts)} runs")
    return 0 if all(verdicts) else 1


if __name__ == "__main__":
    sys.exit(main())
