"""Loads a sweep into pandas, and prints the means and paired differences of a metric.

Usage: python3 examples/load_sweep.py DIR [METRIC]

Needs pandas and pyarrow.
"""

import argparse
import json
from pathlib import Path

import pandas as pd

FORMAT_VERSIONS = (1, 2, 3, 4, 5, 6, 7)


def read_varied_keys(directory: Path) -> list[str]:
    """Returns the keys of the `--vary` options, which are also column names."""
    manifest = json.loads((directory / "sweep.json").read_text(encoding="utf-8"))
    if (version := manifest["format_version"]) not in FORMAT_VERSIONS:
        raise ValueError(f"format_version is {version}; expected one of {FORMAT_VERSIONS}")
    return [axis["key"] for axis in manifest["axes"]]


def load_runs(directory: Path) -> pd.DataFrame:
    """Returns one row a run: the varied keys, the seed, the verdicts, the metrics."""
    return pd.read_parquet(directory / "runs.parquet")


def load_means(directory: Path) -> pd.DataFrame:
    """Returns one row for each point and metric, with a 95% confidence interval."""
    return pd.read_parquet(directory / "means.parquet")


def load_differences(directory: Path) -> pd.DataFrame:
    """Returns each metric minus its value at the first value of each varied key, paired by seed."""
    return pd.read_parquet(directory / "differences.parquet")


def load_slots(directory: Path, columns: list[str]) -> pd.DataFrame:
    """Returns `columns` of every slot, with the varied keys and seed. It omits the runs without `slots.parquet`."""
    runs = load_runs(directory)[[*read_varied_keys(directory), "seed", "run"]]
    paths = {run: directory / "runs" / Path(run).name / "slots.parquet" for run in runs["run"]}
    tables = [pd.read_parquet(path, columns=columns).assign(run=run) for run, path in paths.items() if path.exists()]
    slots = pd.concat(tables) if tables else pd.DataFrame(columns=[*columns, "run"])
    return runs.merge(slots, on="run", suffixes=("", "_of_slot"))


def main() -> None:
    parser = argparse.ArgumentParser(description="Loads a sweep into pandas.")
    parser.add_argument("directory", type=Path, help="the directory of a sweep")
    parser.add_argument("metric", nargs="?", default="noop_percent")
    arguments = parser.parse_args()
    directory, metric = arguments.directory, arguments.metric
    try:
        keys, means = read_varied_keys(directory), load_means(directory)
    except (OSError, ValueError) as error:
        parser.error(f"{directory} is not a finished sweep: {error}")
    if metric not in (metrics := list(means["metric"].unique())):
        parser.error(f"unknown metric {metric}; expected one of {', '.join(metrics)}")

    print(f"{metric}, with 95% confidence intervals")
    print(means[means["metric"] == metric].sort_values(keys).to_string(index=False))
    print(f"\n{metric}, minus its value at the baseline")
    try:
        differences = load_differences(directory).sort_values(["compared_key", *keys])
        print(differences[differences["metric"] == metric].to_string(index=False))
    except FileNotFoundError:
        print(f"This sweep has no differences.parquet; `slotsim report {directory}` writes it.")
    slots = load_slots(directory, ["reason"])
    print(f"\nSlots by reason, in {slots['run'].nunique()} of {len(load_runs(directory))} runs")
    if slots.empty:
        print("No run has a slots.parquet with rows; `--keep summary` removes that file.")
    else:
        counts = slots.groupby([*keys, "reason"]).size()
        print((counts.unstack(fill_value=0) if keys else counts).to_string())


if __name__ == "__main__":
    main()
