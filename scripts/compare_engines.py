#!/usr/bin/env python3
"""Runs the built-in scenarios on both engines and compares their results.

Exits with 1 if a `model_digest` or an exit status differs. The machine need not be idle.
"""

import argparse
import subprocess
import sys
import tempfile
from pathlib import Path

from run_results import read_results

# The long scenarios are cut to `--slots`. The others keep their own length, which their faults need.
LONG_SCENARIOS = ["standard", "max-payload", "real-time-prover"]
SCENARIOS = [*LONG_SCENARIOS, "quickstart", "prover-killer", "gossip-overload", "noop-run", "partition", "third-down"]


def run_scenario(options: argparse.Namespace, arguments: list[str]) -> tuple[int, str]:
    """Returns the exit status and the `model_digest` of one run. Exits if the run leaves no summary."""
    with tempfile.TemporaryDirectory(dir=options.directory) as output_directory:
        command = [options.binary, "run", *arguments, "--output", output_directory]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        results = read_results(Path(output_directory))
        if results is None:
            sys.exit(f"{' '.join(command)} exited with {result.returncode}:\n{result.stderr}")
        return result.returncode, results.summary["model_digest"]


def compare_scenario(options: argparse.Namespace, name: str, seed: int) -> bool:
    arguments = [name, f"--seed={seed}", *(f"--set={assignment}" for assignment in options.set)]
    if name in LONG_SCENARIOS:
        arguments.append(f"--slots={options.slots}")
    virtual_result = run_scenario(options, [*arguments, "--engine", "virtual"])
    live_result = run_scenario(options, [*arguments, "--clock", options.clock])
    verdict = "equal" if live_result == virtual_result else f"virtual {virtual_result}, live {live_result}"
    print(f"{name}, seed {seed}: {verdict}", flush=True)
    return live_result == virtual_result


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/slotsim")
    parser.add_argument("--directory", default=".", help="parent of the temporary run directories")
    parser.add_argument("--only", nargs="+", choices=SCENARIOS, default=SCENARIOS)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1], help="each scenario runs once for each seed")
    parser.add_argument("--slots", type=int, default=300, help="the length of the long scenarios")
    parser.add_argument("--clock", choices=["fast", "paced"], default="fast")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="as for `slotsim run`")
    options = parser.parse_args()
    verdicts = [compare_scenario(options, name, seed) for seed in options.seeds for name in options.only]
    print(f"the engines agree in {sum(verdicts)} of {len(verdicts)} runs")
    return 0 if all(verdicts) else 1


if __name__ == "__main__":
    sys.exit(main())
