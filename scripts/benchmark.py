#!/usr/bin/env python3
"""Benchmarks the live engine against a reference version and the baselines. See docs/guides/benchmark.md.

Exit status: 0 every run is complete and correct, whatever its timing; 1 a run or a baseline failed; 2 invalid input.
"""

import argparse
import json
import shlex
import signal
import sys
import tempfile
import time
from dataclasses import asdict
from pathlib import Path

from live_benchmark.baselines import BaselineResult, Baselines
from live_benchmark.builds import REPOSITORY, WORKING_TREE, build_tools, prepare_binary
from live_benchmark.cases import CASE_NAMES, Workload, create_cases
from live_benchmark.host import BenchmarkError, describe_hardware
from live_benchmark.runner import RunReport, Version, check_arguments, run_case
from live_benchmark.table import format_report

# The first commit that ran the standard scenario on the live engine.
BASELINE_COMMIT = "91a193b"


def parse_positive_integer(text: str) -> int:
    if not text.isdigit() or int(text) == 0:
        raise argparse.ArgumentTypeError(f"found {text!r}; expected a positive integer")
    return int(text)


def parse_slot_lengths(text: str) -> list[int]:
    return [parse_positive_integer(part) for part in text.split(",")]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add, integer = parser.add_argument, parse_positive_integer
    add("cases", nargs="*", metavar="CASE", help=f"{', '.join(CASE_NAMES)}; default: plain")
    add("--candidate", default=WORKING_TREE, help="a binary or a commit; default: the working tree")
    add("--reference", default=BASELINE_COMMIT, help="a binary, a commit, `candidate` or `none`; default: %(default)s")
    for name, subject in [("set", "both versions"), ("candidate-set", "one version"), ("reference-set", "one version")]:
        add(f"--{name}", action="append", default=[], metavar="KEY=VALUE", help=f"a scenario override of {subject}")
    add("--clock", choices=["wall", "paced", "fast"], default="wall", help="default: %(default)s")
    add("--repeats", type=integer, default=3, help="runs of each case on each version; default: %(default)s")
    add("--slots", type=integer, default=100, help="default: %(default)s")
    add("--validators", type=integer, default=1000, help="default: %(default)s")
    add("--clients", type=integer, default=1000, help="in the cases with clients; default: %(default)s")
    add("--slot-lengths", type=parse_slot_lengths, default="1200,1000,800,700,600", help="ms; default: %(default)s")
    add("--baselines", type=Path, metavar="DIR", help="a directory with the roofline and libp2p packages")
    add("--libp2p-nodes", type=int, help="0 omits libp2p; default: --validators, or as many as fit in memory")
    add("--tools", type=Path, metavar="DIR", help="holds slotsim-history and slotsim-save-times; default: built")
    add("--build-directory", type=Path, default=REPOSITORY / "target/benchmark", help="caches commits and baselines")
    add("--build-only", action="store_true", help="build, check the options and exit")
    add("--output", type=Path, metavar="DIR", help="a new directory; default: runs/benchmark-<time>")
    options = parser.parse_args()
    for name in set(options.cases) - set(CASE_NAMES):
        parser.error(f"unknown case {name!r}; expected one of {', '.join(CASE_NAMES)}")
    if not 6 <= options.clients <= 1000:
        parser.error(f"--clients is {options.clients}; expected 6 to 1000")
    return options


def prepare_versions(options: argparse.Namespace, binary_directory: Path) -> list[Version]:
    """Returns the versions in the order in which they run."""
    candidate_path, reference_path = binary_directory / "candidate", binary_directory / "reference"
    source = prepare_binary(options.candidate, options.build_directory, candidate_path)
    candidate = Version("candidate", source, candidate_path, options.candidate_set, options.clock)
    if options.reference == "none":
        return [candidate]
    if options.reference == "candidate":
        return [Version("reference", source, candidate_path, options.reference_set, options.clock), candidate]
    source = prepare_binary(options.reference, options.build_directory, reference_path)
    return [Version("reference", source, reference_path, options.reference_set, options.clock), candidate]


def run_benchmark(options: argparse.Namespace, binary_directory: Path) -> int:
    output_directory: Path = options.output or Path(time.strftime("runs/benchmark-%Y%m%d-%H%M%S"))
    if output_directory.exists():
        raise BenchmarkError(f"--output {output_directory} exists; expected a new directory")
    workload = Workload(
        options.slots, options.validators, options.clients, options.slot_lengths, options.clock, options.set
    )
    cases = [case for name in dict.fromkeys(options.cases or ["plain"]) for case in create_cases(name, workload)]
    versions = prepare_versions(options, binary_directory)
    if any(case.client_count or case.name == "repair" for case in cases):
        build_tools(options.tools, binary_directory)
    baselines = options.baselines and Baselines(options.baselines, options.build_directory, options.libp2p_nodes)
    for case in cases:
        for version in versions:
            check_arguments(case, version)
    if options.build_only:
        return 0

    output_directory.mkdir(parents=True)
    runs: list[RunReport] = []
    baseline_results: list[BaselineResult] = []
    hardware = describe_hardware(output_directory)

    def write_results() -> None:
        document = {
            "format_version": 1,
            "command": shlex.join(sys.argv),
            "hardware": asdict(hardware),
            "versions": {version.name: version.describe() for version in versions},
            "runs": [asdict(run) for run in runs],
            "baselines": [asdict(result) for result in baseline_results],
        }
        (output_directory / "benchmark.json").write_text(json.dumps(document, indent=1) + "\n")

    try:
        for repeat in range(1, options.repeats + 1):
            for case in cases:
                for version in versions:
                    runs.append(run_case(case, version, repeat, binary_directory, output_directory))
                    write_results()
        for result in baselines.run_all(options.validators, output_directory) if baselines else []:
            baseline_results.append(result)
            write_results()
    finally:
        text = format_report(hardware, versions, runs, baseline_results)
        (output_directory / "benchmark.txt").write_text(text)
        print(f"{text}results: {output_directory}")
    return int(any(run.failures for run in runs) or any(result.failure for result in baseline_results))


def main() -> int:
    options = parse_options()
    # An exception unwinds the context managers that stop the child processes and delete the node data.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        options.build_directory.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=options.build_directory.resolve()) as binary_directory:
            return run_benchmark(options, Path(binary_directory))
    except (BenchmarkError, OSError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 2
    except KeyboardInterrupt:
        print("interrupted", file=sys.stderr)
        return 1


if __name__ == "__main__":
    sys.exit(main())
