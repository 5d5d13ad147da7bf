"""Reads the result files of a run directory, which docs/reference/results.md describes."""

import csv
import json
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Row = dict[str, str]
# Pairs of a value and its sample count.
Histogram = Iterable[tuple[float, int]]


@dataclass
class RunResults:
    summary: dict[str, Any]
    rows: list[Row]

    def list_failures(self) -> list[str]:
        """Returns the promises that do not hold, and `incomplete` if the run is. Invalid timing is no failure."""
        statuses = {name: promise["status"] for name, promise in self.summary["promises"].items()}
        failures = [f"{name} {status}" for name, status in statuses.items() if status != "holds"]
        return failures if self.summary["complete"] else [*failures, "incomplete"]


def read_table(path: Path) -> list[Row]:
    with path.open(newline="") as file:
        return list(csv.DictReader(file))


def read_results(run_directory: Path) -> RunResults | None:
    """Returns None if the run wrote no summary."""
    summary_path = run_directory / "summary.json"
    if not summary_path.exists():
        return None
    return RunResults(json.loads(summary_path.read_text()), read_table(run_directory / "slots.csv"))


def compute_percentile(histogram: Histogram, percent: int) -> float | None:
    """Returns the nearest-rank percentile, or None without samples. The bins may be unordered and may repeat."""
    bins = sorted(histogram)
    rank = -(-percent * sum(count for _, count in bins) // 100)
    for value, count in bins:
        rank -= count
        if rank <= 0:
            return value
    return None
