"""Loads a sweep into pandas, and compares the values of one varied key seed by seed.

Usage: python3 examples/load_sweep.py DIR [METRIC]

Needs pandas and pyarrow.
"""

import argparse
import json
from pathlib import Path

import pandas as pd

FORMAT_VERSIONS = (1, 2)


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


def load_slots(directory: Path, columns: list[str]) -> pd.DataFrame:
    """Returns `columns` of every slot of every run, with the varied keys and seed."""
    runs = load_runs(directory)[[*read_varied_keys(directory), "seed", "run"]]
    tables = [
        pd.read_parquet(path / "slots.parquet", columns=columns).assign(run=path.name)
        for path in (directory / "runs" / name for name in runs["run"])
    ]
    return runs.merge(pd.concat(tables), on="run", suffixes=("", "_of_slot"))


def compute_paired_differences(runs: pd.DataFrame, keys: list[str], metric: str) -> pd.DataFrame:
    """Compares `metric` with the run that has the same seed and first value of keys[0].

    Runs with one seed share their workload, so these differences vary less than the
    runs themselves.
    """
    other_columns = [*keys[1:], "seed"]
    baseline = runs[runs[keys[0]] == runs[keys[0]].iloc[0]][[*other_columns, metric]]
    pairs = runs.merge(baseline, on=other_columns, suffixes=("", "_baseline"))
    pairs["difference"] = pairs[metric] - pairs[f"{metric}_baseline"]
    return pairs.groupby(keys, sort=False).agg(difference=("difference", "mean"), standard_error=("difference", "sem"))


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
    print(means[means["metric"] == metric].to_string(index=False))
    print(f"\n{metric}, minus its value at the first {keys[0]}")
    print(compute_paired_differences(load_runs(directory), keys, metric).to_string())
    print("\nSlots by reason")
    slots = load_slots(directory, ["reason"])
    counts = slots.groupby([*keys, "reason"], sort=False).size()
    print(counts.unstack(fill_value=0).to_string())


if __name__ == "__main__":
    main()
