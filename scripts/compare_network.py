#!/usr/bin/env python3
"""Compares runs under `network.transport = "host"` with the virtual engine's model of the same network.

Exits with 1 if a modelled time differs from the real one by more than 20%, and with 2 if a run cannot be compared.
"""

import argparse
import statistics
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

from run_results import Row, read_table

MAX_DIFFERENCE = 0.2

# Each time, and the column of `slots.csv` from which it is measured. The others are measured from the start of a slot.
START_COLUMNS = {"block": None, "time_to_save": None, "payload": "payload_release_ms", "proof": "proof_release_ms"}


def compute_median_times(rows: list[Row]) -> dict[str, float]:
    """Returns the median over `rows` of each time's p50 and p99, in ms. It omits a time that no row has."""
    times = {}
    for name, start_column in START_COLUMNS.items():
        for percentile in ["p50", "p99"]:
            column = f"{name}_{percentile}_ms"
            values = [
                float(row[column]) - (float(row[start_column]) if start_column else 0)
                for row in rows
                if row[column] and row[start_column or column]
            ]
            if values:
                times[f"{name} {percentile}"] = statistics.median(values)
    return times


def simulate_run(binary: str, run_directory: Path, assignments: list[str]) -> list[Row]:
    scenario_path = run_directory / "scenario.toml"
    transport = tomllib.loads(scenario_path.read_text()).get("network", {}).get("transport", "tcp")
    if transport != "host":
        raise ValueError(f"{scenario_path} has network.transport `{transport}`; expected `host`")
    options = [f"--set={item}" for item in ["network.transport=tcp", "network.time_scale=1", *assignments]]
    with tempfile.TemporaryDirectory() as output_directory:
        command = [binary, "run", str(scenario_path), "--engine", "virtual", "--output", output_directory, *options]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        table_path = Path(output_directory) / "slots.csv"
        if not table_path.exists():
            raise ValueError(f"{' '.join(command)} exited with {result.returncode}:\n{result.stderr}")
        return read_table(table_path)


def compare_run(options: argparse.Namespace, run_directory: Path) -> list[bool]:
    """Prints a table, and returns for each time whether the model is within `MAX_DIFFERENCE`."""
    real_rows = read_table(run_directory / "slots.csv")
    real = compute_median_times(real_rows[options.warm_up_slots :])
    if not real:
        raise ValueError(f"{run_directory} has no block after its first {options.warm_up_slots} slots")
    modelled_rows = simulate_run(options.binary, run_directory, options.set)
    modelled = compute_median_times(modelled_rows[options.warm_up_slots : len(real_rows)])
    print(f"{run_directory}\n{'ms':18}{'real':>8}{'model':>8}{'difference':>12}")
    verdicts = []
    for name, real_ms in real.items():
        modelled_ms = modelled.get(name, float("inf"))
        difference = modelled_ms / real_ms - 1 if real_ms else float("inf")
        verdicts.append(abs(difference) <= MAX_DIFFERENCE)
        print(f"{name:18}{real_ms:8.0f}{modelled_ms:8.0f}{difference:+12.0%}{'' if verdicts[-1] else '  DIFFERS'}")
    return verdicts


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_directories", nargs="+", type=Path, metavar="RUN")
    parser.add_argument("--binary", default="target/release/slotsim")
    parser.add_argument("--warm-up-slots", type=int, default=2, help="the first slots, which do not count")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="changes the virtual run")
    options = parser.parse_args()
    try:
        verdicts = [verdict for directory in options.run_directories for verdict in compare_run(options, directory)]
    except (OSError, ValueError) as error:
        parser.error(str(error))
    print(f"{sum(verdicts)} of {len(verdicts)} times agree within {MAX_DIFFERENCE:.0%}")
    return 0 if all(verdicts) else 1


if __name__ == "__main__":
    sys.exit(main())
