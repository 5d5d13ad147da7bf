"""Formats the benchmark's results as text."""

import statistics
from collections import defaultdict

from .baselines import BaselineResult
from .host import Hardware
from .metrics import HOST_DELAY_LIMIT_MS, HostDelay, SlotFigures
from .runner import RunReport, Version

COLUMNS = [
    "case",
    "version",
    "slot ms",
    "single slot ms",
    "core-s",
    "save ms",
    "wall save ms",
    "next slot",
    "empty",
    "host delay ms",
    "near deadline",
    "memory MB",
    "late",
    "exit",
    "clients",
    "steal s",
]
LEGEND = f"""\
slot ms: wall time a slot. single slot ms: its p50 / p99 without faults. wall save ms: p99 of the time to save on the wall clock.
core-s: nodes and supervisor, a slot; not the clients. save ms: p50 / p99 (baselines: of payload delivery).
next slot: fault-free slots (phases: all slots) proven and saved in the next one. memory MB: mean / max of a validator.
host delay ms: each slot's p99 on proofs, as median / max (slots above {HOST_DELAY_LIMIT_MS:g} ms / slots).
late: overloaded slots. clients: history verdict, and the clients' own core-seconds a slot.
"""
HISTORY_VERDICTS = {0: "holds", 1: "VIOLATED", 3: "INCOMPLETE"}

Cells = dict[str, str]


def format_values(*values: float | None, precision: int = 0) -> str:
    return " / ".join("-" if value is None else f"{value:.{precision}f}" for value in values)


def format_host_delay(delay: HostDelay | None) -> str:
    if delay is None:
        return "-"
    times = format_values(delay.median_ms, delay.max_ms, precision=1)
    return f"{times} ({delay.over_limit_slot_count}/{delay.slot_count})"


def format_slots(slots: SlotFigures) -> Cells:
    count, slot_count = slots.saved_in_next_slot_count, slots.slot_count
    return {
        "slot ms": format_values(slots.wall_ms_per_slot),
        "save ms": format_values(slots.time_to_save_p50_ms, slots.time_to_save_p99_ms),
        "next slot": f"{count}/{slot_count} {count / slot_count:.1%}" if slot_count else "-",
        "empty": str(slots.empty_slot_count) if slot_count else "-",
        "host delay ms": format_host_delay(slots.host_delay),
        "near deadline": format_host_delay(slots.host_delay_near_deadline),
    }


def format_run(run: RunReport) -> list[Cells]:
    cells = {
        "case": run.case,
        "version": f"{run.version} {run.repeat}",
        "exit": "timeout" if run.exit_status is None else str(run.exit_status),
        "steal s": f"{run.steal_seconds:.1f}",
    }
    if figures := run.figures:
        cells |= format_slots(figures.slots)
        cells["single slot ms"] = format_values(figures.wall_slot_p50_ms, figures.wall_slot_p99_ms)
        cells["core-s"] = f"{figures.core_seconds_per_slot:.2f}"
        cells["wall save ms"] = format_values(figures.wall_time_to_save_p99_ms)
        cells["memory MB"] = format_values(
            figures.mean_validator_memory_mb, figures.max_validator_memory_mb, precision=1
        )
        cells["late"] = str(figures.overloaded_slot_count)
    if clients := run.clients:
        verdict = "timeout" if clients.exit_status is None else HISTORY_VERDICTS.get(clients.exit_status, "ERROR")
        cells["clients"] = f"{verdict} {clients.core_seconds_per_slot:.2f}"
    return [cells, *({"case": f"  {name}"} | format_slots(slots) for name, slots in run.phases.items())]


def format_baseline(result: BaselineResult) -> Cells:
    figures = result.figures
    cells = {
        "case": result.name,
        "version": f"{result.node_count} nodes",
        "core-s": format_values(figures.get("core_seconds_per_slot"), precision=2),
        "save ms": format_values(figures.get("p50_ms"), figures.get("p99_ms")),
        "exit": "FAILED" if result.failure else "0",
        "steal s": f"{result.steal_seconds:.1f}",
    }
    if "private_gb" in figures and result.node_count:
        cells["memory MB"] = format_values(1000 * figures["private_gb"] / result.node_count, None, precision=1)
    return cells


def align_columns(rows: list[Cells]) -> list[str]:
    """Omits the columns that have no value."""
    columns = [column for column in COLUMNS if any(row.get(column, "-") != "-" for row in rows)]
    lines = [columns, *([row.get(column, "") for column in columns] for row in rows)]
    widths = [max(map(len, cells)) for cells in zip(*lines)]
    return ["  ".join(cell.ljust(width) for cell, width in zip(line, widths)).rstrip() for line in lines]


def summarize_repeats(runs: list[RunReport]) -> str:
    """Describes the runs of one case on one version."""
    figures = [run.figures for run in runs if run.figures]
    parts = []
    for name, precision, values in [
        ("slot ms", 0, [run.slots.wall_ms_per_slot for run in figures if run.slots.wall_ms_per_slot]),
        ("core-s", 2, [run.core_seconds_per_slot for run in figures]),
        ("save p99 ms", 0, [run.slots.time_to_save_p99_ms for run in figures if run.slots.time_to_save_p99_ms]),
    ]:
        if values:
            median, low, high = (
                f"{value:.{precision}f}" for value in (statistics.median(values), min(values), max(values))
            )
            parts.append(f"median {name} {median} ({low} to {high})")
    if runs[0].is_scaled:
        parts.append(f"holds its clock in {sum(run.holds_clock for run in figures)} of {len(runs)} runs")
    return f"{runs[0].case}, {runs[0].version}: {', '.join(parts) or 'no figures'}"


def describe_baseline(result: BaselineResult) -> list[str]:
    if result.failure:
        return [f"FAILED {result.name}: {result.failure}"]
    if result.node_count is None:
        return [f"{result.name}:", *(f"  {line}" for line in result.output)]
    if "slot_ms" not in result.figures:
        return []
    slot_ms, count, expected_count = (result.figures[key] for key in ("slot_ms", "delivery_count", "expected_count"))
    return [f"{result.name}: slots of {slot_ms:.0f} ms, {count:.0f} of {expected_count:.0f} payloads delivered"]


def format_report(
    hardware: Hardware, versions: list[Version], runs: list[RunReport], baselines: list[BaselineResult]
) -> str:
    groups: dict[tuple[str, str], list[RunReport]] = defaultdict(list)
    for run in runs:
        groups[run.case, run.version].append(run)
    rows = [cells for group in groups.values() for run in group for cells in format_run(run)]
    rows += [format_baseline(result) for result in baselines if result.node_count is not None]
    lines = [
        f"{hardware.processor}, {hardware.core_count} cores, {hardware.memory_gb} GB, {hardware.file_system}",
        *(f"{version.name}: {version.describe()}" for version in versions),
        "",
        *align_columns(rows),
        "",
        LEGEND,
        *map(summarize_repeats, groups.values()),
        *(line for result in baselines for line in describe_baseline(result)),
        *(f"FAILED {run.case}, {run.version} {run.repeat}: {failure}" for run in runs for failure in run.failures),
    ]
    return "\n".join(lines) + "\n"
