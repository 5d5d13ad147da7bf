#!/usr/bin/env python3
"""Measures the virtual engine on one thread under each setting of benchmark_settings.toml, and prints the worst first.

Exit status: 0 every run ended; 1 a run failed or timed out; 2 invalid input.
"""

import argparse
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import threading
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

from run_results import read_results

BASELINE_NAME = "standard"
DEFAULT_SLOT_COUNT = 40


@dataclass
class Setting:
    name: str
    scenario: str = BASELINE_NAME
    slots: int | None = None
    set: list[str] = field(default_factory=list)
    faults: str | None = None

    def list_arguments(self) -> list[str]:
        slot_count = self.slots or (DEFAULT_SLOT_COUNT if self.scenario == BASELINE_NAME else None)
        assignments = [*self.set, *([f"faults=[{self.faults}]"] if self.faults else [])]
        length = [f"--slots={slot_count}"] if slot_count else []
        return [
            "run",
            self.scenario,
            "--engine=virtual",
            "--threads=1",
            *length,
            *(f"--set={it}" for it in assignments),
        ]


@dataclass
class Measurement:
    """`cpu_ms_per_slot` is the CPU time of the whole command, including its pilot runs, divided by the rows."""

    cpu_ms_per_slot: float
    events_per_slot: float
    memory_mb: float


def read_settings() -> dict[str, Setting]:
    tables = tomllib.loads(Path(__file__).with_suffix(".toml").read_text())
    return {name: Setting(name, **table) for name, table in tables.items()}


def measure_run(binary: str, setting: Setting, timeout: float) -> Measurement | None:
    """Returns None, and prints the cause, if the run writes no results within `timeout` seconds."""
    with tempfile.TemporaryDirectory() as directory, tempfile.TemporaryFile("w+") as log:
        output_directory = Path(directory) / "run"
        command = [binary, *setting.list_arguments(), f"--output={output_directory}"]
        process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=log)
        timer = threading.Timer(timeout, process.kill)
        timer.start()
        _, wait_status, usage = os.wait4(process.pid, 0)
        timer.cancel()
        process.returncode = os.waitstatus_to_exitcode(wait_status)
        results = read_results(output_directory)
        if results is None or not results.rows:
            log.seek(0)
            print(f"{setting.name}: {binary} exited with {process.returncode}: {log.read()[-500:]}", file=sys.stderr)
            return None
        cpu_ms_per_slot = 1000 * (usage.ru_utime + usage.ru_stime) / len(results.rows)
        return Measurement(
            cpu_ms_per_slot, results.summary["engine_figures"]["events_per_slot"], usage.ru_maxrss / 1000
        )


def compute_median_time(runs: list[Measurement]) -> float:
    return statistics.median(run.cpu_ms_per_slot for run in runs)


def format_table(candidate: dict[str, list[Measurement]], reference: dict[str, list[Measurement]]) -> str:
    """Each argument has the finished runs of each setting. `reference` is empty without a reference binary."""
    lines = [f"{'setting':22} {'ms a slot':>10} {'worst':>8} {'ratio':>6} {'events':>9} {'MB':>6} {'to reference':>13}"]
    for name, runs in sorted(candidate.items(), key=lambda item: -compute_median_time(item[1])):
        time = compute_median_time(runs)
        ratio, reference_ratio = (
            f"{time / compute_median_time(other):.2f}" if other else ""
            for other in (candidate.get(BASELINE_NAME), reference.get(name))
        )
        worst_time, memory = max(run.cpu_ms_per_slot for run in runs), max(run.memory_mb for run in runs)
        events = runs[0].events_per_slot
        lines.append(
            f"{name:22} {time:10.1f} {worst_time:8.1f} {ratio:>6} {events:9.0f} {memory:6.0f} {reference_ratio:>13}"
        )
    return "\n".join(lines)


def main() -> int:
    settings = read_settings()
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("names", nargs="*", metavar="SETTING", help=f"default: all; `{BASELINE_NAME}` always runs")
    parser.add_argument("--binary", default="slotsim", help="default: %(default)s")
    parser.add_argument("--reference", metavar="BINARY", help="runs alternately with --binary")
    parser.add_argument("--repeats", type=int, default=3, help="default: %(default)s")
    parser.add_argument("--jobs", type=int, default=1, help="the runs at once; default: %(default)s")
    parser.add_argument("--timeout", type=float, default=900, help="the seconds for each run; default: %(default)s")
    options = parser.parse_args()
    binaries = [options.binary, *([options.reference] if options.reference else [])]
    for name in set(options.names) - set(settings):
        parser.error(f"unknown setting {name!r}; expected one of {', '.join(settings)}")
    for binary in filter(lambda binary: shutil.which(binary) is None, binaries):
        parser.error(f"{binary} is not an executable file")
    if min(options.repeats, options.jobs, options.timeout) <= 0:
        parser.error("--repeats, --jobs and --timeout must be positive")

    names = dict.fromkeys([BASELINE_NAME, *(options.names or settings)])
    jobs = [(name, index) for _ in range(options.repeats) for name in names for index in range(len(binaries))]
    with ThreadPoolExecutor(options.jobs) as executor:
        runs = list(executor.map(lambda job: measure_run(binaries[job[1]], settings[job[0]], options.timeout), jobs))
    candidate: dict[str, list[Measurement]] = {}
    reference: dict[str, list[Measurement]] = {}
    for (name, index), run in zip(jobs, runs, strict=True):
        if run:
            (candidate, reference)[index].setdefault(name, []).append(run)
    print(format_table(candidate, reference))
    return int(None in runs)


if __name__ == "__main__":
    sys.exit(main())
