"""Runs one case on one version, with its clients, and deletes the node data."""

import json
import os
import resource
import subprocess
import tempfile
import time
import tomllib
from contextlib import nullcontext
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from run_results import read_results, read_table

from .builds import HISTORY_TOOL, SAVE_TIMES_TOOL
from .cases import Case
from .host import (
    BenchmarkError,
    get_output,
    log_progress,
    read_steal_seconds,
    remove_directory,
    start_process,
    wait_for_exit,
)
from .metrics import RunFigures, SlotFigures, find_repair_phases, summarize_phase, summarize_run
from .slot_times import SlotTimes, compute_wall_ms_per_slot, compute_wall_ms_percentile, record_slot_times

# Time for starting and stopping the nodes, and for the final checks.
TIMEOUT_MARGIN_SECONDS = 300
POLL_INTERVAL_SECONDS = 0.2


@dataclass
class Version:
    name: str
    source: str
    binary_path: Path
    overrides: list[str]
    clock: str

    def describe(self) -> str:
        return " ".join([self.source, *self.overrides])


@dataclass
class ClientFigures:
    exit_status: int | None
    # Of the whole `slotsim-history` process with its final audit and check, divided by the scenario's `slots`.
    core_seconds_per_slot: float
    report: list[str]


@dataclass
class RunReport:
    case: str
    version: str
    repeat: int
    arguments: list[str]
    is_scaled: bool
    # None after a timeout.
    exit_status: int | None = None
    failures: list[str] = field(default_factory=list)
    wall_seconds: float = 0.0
    steal_seconds: float = 0.0
    figures: RunFigures | None = None
    phases: dict[str, SlotFigures] = field(default_factory=dict)
    recovery_slots: dict[str, Any] = field(default_factory=dict)
    clients: ClientFigures | None = None


def list_arguments(case: Case, version: Version) -> list[str]:
    overrides = [argument for override in case.overrides + version.overrides for argument in ("--set", override)]
    return ["run", case.scenario, "--slots", str(case.slot_count), *overrides]


def check_arguments(case: Case, version: Version) -> None:
    """Raises BenchmarkError if `version` rejects the scenario, before any time is spent on other runs."""
    with tempfile.TemporaryDirectory() as directory:
        command = [str(version.binary_path), *list_arguments(case, version), "--engine", "virtual"]
        with start_process([*command, "--output", f"{directory}/run"], log_path := Path(directory, "log")) as process:
            while process.poll() is None and not Path(directory, "run/scenario.toml").exists():
                time.sleep(POLL_INTERVAL_SECONDS / 10)
            if process.poll() == 2:
                raise BenchmarkError(f"the {version.name} rejects case {case.name}:\n{log_path.read_text().strip()}")


def wait_until_listening(process: subprocess.Popen[bytes], run_directory: Path) -> float | None:
    """Returns the run's timeout in seconds once its nodes listen; None if it exits or stalls before."""
    deadline = time.monotonic() + TIMEOUT_MARGIN_SECONDS
    while not (run_directory / "endpoints.json").exists():
        if process.poll() is not None or time.monotonic() > deadline:
            return None
        time.sleep(POLL_INTERVAL_SECONDS)
    scenario = tomllib.loads((run_directory / "scenario.toml").read_text())
    genesis = json.loads((run_directory / "genesis.json").read_text())["contents"]
    slot_ns = genesis["config"]["timing"]["slot_duration"]
    return float(2 * (scenario["slots"] + scenario["extra_slots"]) * slot_ns / 1e9 + TIMEOUT_MARGIN_SECONDS)


def get_child_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def run_clients(case: Case, tool_directory: Path, run_directory: Path, timeout_seconds: float) -> ClientFigures:
    history_path, log_path = run_directory.with_suffix(".jsonl"), run_directory.with_suffix(".clients.log")
    command = [str(tool_directory / HISTORY_TOOL), "record", str(run_directory), "--history", str(history_path)]
    command += ["--clients", str(case.client_count), "--final-slot", str(case.slot_count)]
    command += ["--timeout", f"{timeout_seconds:.0f}s"]
    command += [f"--phase-start={slots.start}" for slots in case.phases.values()] or ["--phase-start=2"]
    # No other child is reaped meanwhile, so the difference is the CPU time of the clients.
    start_cpu_seconds = get_child_cpu_seconds()
    with start_process(command, log_path) as process:
        exit_status = wait_for_exit(process, timeout_seconds + TIMEOUT_MARGIN_SECONDS)
    if exit_status == 0:
        history_path.unlink()
    cpu_seconds = get_child_cpu_seconds() - start_cpu_seconds
    return ClientFigures(exit_status, cpu_seconds / case.slot_count, log_path.read_text().splitlines())


def add_results(
    report: RunReport, case: Case, tool_directory: Path, run_directory: Path, slot_times: SlotTimes
) -> None:
    if report.clients and report.clients.exit_status != 0:
        report.failures.append(f"history check exited with {report.clients.exit_status}")
    run = read_results(run_directory)
    if run is None:
        last_lines = run_directory.with_suffix(".log").read_text().splitlines()[-3:]
        report.failures.append(f"no summary: {' '.join(last_lines)}")
        return
    report.failures += run.list_failures()
    if mismatch_count := run.summary.get("schedule_mismatch_count"):
        report.failures.append(f"schedule_mismatch_count is {mismatch_count}")
    resources_path = run_directory / "resources.csv"
    resource_rows = read_table(resources_path) if resources_path.exists() else []
    report.figures = summarize_run(run, resource_rows, case.client_count > 0)
    report.recovery_slots = run.summary["recovery_slots"]
    report.figures.slots.wall_ms_per_slot = compute_wall_ms_per_slot(slot_times, range(1, case.slot_count + 1))
    fault_free_slots = [int(row["slot"]) for row in run.rows if not row["fault"]]
    report.figures.wall_slot_p50_ms = compute_wall_ms_percentile(slot_times, fault_free_slots, 50)
    report.figures.wall_slot_p99_ms = compute_wall_ms_percentile(slot_times, fault_free_slots, 99)
    if phases := find_repair_phases(run) if case.name == "repair" else case.phases:
        histograms = json.loads(get_output([tool_directory / SAVE_TIMES_TOOL, run_directory]))
        save_times = {int(slot): histogram for slot, histogram in histograms.items()}
        for name, slots in phases.items():
            report.phases[name] = summarize_phase(run, save_times, slots)
            report.phases[name].wall_ms_per_slot = compute_wall_ms_per_slot(slot_times, slots)


def run_case(case: Case, version: Version, repeat: int, tool_directory: Path, output_directory: Path) -> RunReport:
    run_directory = output_directory / f"{case.name}-{version.name}-{repeat}"
    arguments = list_arguments(case, version) + (["--allow-overload"] if case.is_scaled else [])
    # A reference without this option has only the wall clock.
    if "--clock" in get_output([version.binary_path, "run", "--help"]):
        arguments += ["--clock", version.clock]
    report = RunReport(case.name, version.name, repeat, arguments, case.is_scaled)
    log_progress(f"running {run_directory.name}")
    # Writeback of the previous run must not delay this run's fsync calls.
    os.sync()
    start_time, start_steal_seconds = time.monotonic(), read_steal_seconds()
    try:
        command = [str(version.binary_path), *arguments, "--output", str(run_directory)]
        with start_process(command, run_directory.with_suffix(".log")) as process:
            timeout_seconds = wait_until_listening(process, run_directory)
            with record_slot_times(run_directory) if timeout_seconds else nullcontext(SlotTimes()) as slot_times:
                if timeout_seconds and case.client_count:
                    report.clients = run_clients(case, tool_directory, run_directory, timeout_seconds)
                report.exit_status = wait_for_exit(process, timeout_seconds or 0)
        report.wall_seconds = time.monotonic() - start_time
        report.steal_seconds = read_steal_seconds() - start_steal_seconds
    finally:
        remove_directory(run_directory / "nodes")
    add_results(report, case, tool_directory, run_directory, slot_times)
    if figures := report.figures:
        log_progress(
            f"{figures.core_seconds_per_slot:.2f} core-seconds a slot, time to save {figures.slots.time_to_save_p50_ms}"
            f" / {figures.slots.time_to_save_p99_ms} ms, exit status {report.exit_status}"
        )
    for failure in report.failures:
        log_progress(f"FAILED: {failure}")
    return report
