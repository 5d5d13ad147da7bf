#!/usr/bin/env python3
"""Removes one rule of the protocol or the supervisor at a time from a copy, and requires its tests to fail."""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field, replace
from pathlib import Path

WORKSPACE = Path(__file__).resolve().parents[4]
# Each list of mutations, with the directory to which its files are relative.
SOURCE_DIRECTORIES = {"mutations.toml": "crates/protocol/core/src", "supervisor.toml": "crates/live/supervisor/src"}
TEST_COMMAND = ["test", "-p", "slotsim-core", "--test", "protocol", "--", "--exact"]
MODEL_COMMAND = [
    *["test", "--config", "profile.dev.package.slotsim-spec.opt-level=1"],
    *["-p", "slotsim-spec", "--test", "model", "--", "--include-ignored", "--exact"],
]
SIMULATION_COMMAND = [
    *["test", "--config", "profile.dev.package.slotsim-supervisor.opt-level=1"],
    *["-p", "slotsim-supervisor", "--test", "simulation", "--", "--exact"],
]
SIMULATION_SEEDS = {"SEEDS": "0..40000"}
REPLAY_COMMAND = ["run", "--profile", "quick", "--no-default-features", "--", "fuzz", "--replay"]
# Every mutant needs a build and its tests are short, so only the model check is optimized.
TEST_PROFILE = {"CARGO_PROFILE_DEV_OPT_LEVEL": "0", "CARGO_PROFILE_DEV_DEBUG": "false"}


@dataclass
class Mutation:
    """One entry of a list of mutations."""

    name: str
    file: str
    original: str
    replacement: str
    tests: list[str] = field(default_factory=list)
    model_tests: list[str] = field(default_factory=list)
    simulation_tests: list[str] = field(default_factory=list)
    cases: list[str] = field(default_factory=list)


def run_cargo(workspace: Path, arguments: list[str]) -> str:
    """Returns the standard output of cargo, and exits if it has none because the build failed."""
    target_directory = {"CARGO_TARGET_DIR": str(WORKSPACE / "target/mutations" / workspace.name)}
    result = subprocess.run(
        ["cargo", *arguments],
        cwd=workspace,
        env=os.environ | TEST_PROFILE | SIMULATION_SEEDS | target_directory | {"CARGO_INCREMENTAL": "1"},
        capture_output=True,
        text=True,
        check=False,
    )
    if not result.stdout:
        sys.exit(f"cargo {' '.join(arguments)} failed:\n{result.stderr}")
    return result.stdout


def run_tests(workspace: Path, tests: list[str], model_tests: list[str], simulation_tests: list[str]) -> str:
    """Returns the output of the test harnesses for the three kinds of tests."""
    suites = [(TEST_COMMAND, tests), (MODEL_COMMAND, model_tests), (SIMULATION_COMMAND, simulation_tests)]
    return "".join(run_cargo(workspace, command + names) for command, names in suites if names)


def list_unexpected_tests(output: str, tests: list[str], verdict: str) -> list[str]:
    """Returns the `tests` for which the `output` of the test harness lacks `verdict`."""
    lines = output.splitlines()
    return [test for test in tests if f"test {test} ... {verdict}" not in lines]


def run_fuzzer(workspace: Path, seed_count: int) -> str:
    """Returns the summary line of `slotsim fuzz`."""
    arguments = ["run", "--release", "--", "fuzz", "--seeds", str(seed_count)]
    return run_cargo(workspace, arguments).splitlines()[-1]


def list_passed_cases(workspace: Path, cases: list[str]) -> list[str]:
    """Returns the regression `cases` that pass the fuzzer's checks."""
    paths = [f"crates/verify/fuzz/regressions/{case}.toml" for case in cases]
    output = run_cargo(workspace, REPLAY_COMMAND + paths) if cases else ""
    return [case for case in cases if f"/{case}.toml: passed" in output]


def check_mutation(workspace: Path, mutation: Mutation, seed_count: int) -> bool:
    """Applies `mutation`, runs its tests, restores the file, and returns whether every test failed."""
    path = workspace / mutation.file
    source = path.read_text()
    match_count = source.count(mutation.original)
    if match_count != 1:
        print(f"{mutation.name}: {match_count} matches in {mutation.file}, expected 1")
        return False
    path.write_text(source.replace(mutation.original, mutation.replacement))
    output = run_tests(workspace, mutation.tests, mutation.model_tests, mutation.simulation_tests)
    survived = list_unexpected_tests(
        output, mutation.tests + mutation.model_tests + mutation.simulation_tests, "FAILED"
    )
    survived += list_passed_cases(workspace, mutation.cases)
    messages = "; ".join(re.findall(r"panicked at .*\n(.*)", output))
    verdict = f"SURVIVED {', '.join(survived)}" if survived else f"caught ({messages})"
    if seed_count > 0:
        verdict += f"; fuzzer: {run_fuzzer(workspace, seed_count)}"
    print(f"{mutation.name} ({workspace.name}): {verdict}\n", end="", flush=True)
    path.write_text(source)
    return not survived


def check_suite(suite: str, mutations: list[Mutation], seed_counts: dict[str, int]) -> bool:
    """Checks the control and `mutations` in a copy of the workspace that is named `suite`.

    Removes their names from `seed_counts`, so that only one suite fuzzes each mutant.
    """
    with tempfile.TemporaryDirectory() as directory:
        workspace = Path(directory) / suite
        # New modification times keep cargo from reusing the last mutant of an earlier run.
        ignore = shutil.ignore_patterns(".*", "target", "runs")
        shutil.copytree(WORKSPACE, workspace, ignore=ignore, copy_function=shutil.copy)
        tests = sorted({test for mutation in mutations for test in mutation.tests})
        model_tests = sorted({test for mutation in mutations for test in mutation.model_tests})
        simulation_tests = sorted({test for mutation in mutations for test in mutation.simulation_tests})
        output = run_tests(workspace, tests, model_tests, simulation_tests)
        tests += model_tests + simulation_tests
        cases = {case for mutation in mutations for case in mutation.cases}
        failed_cases = sorted(cases.difference(list_passed_cases(workspace, sorted(cases))))
        if failed := list_unexpected_tests(output, tests, "ok") + failed_cases:
            sys.exit(f"control: not passed without a mutation: {', '.join(failed)}")
        print(f"control ({suite}): {len(tests) + len(cases)} passed\n", end="", flush=True)
        results = [check_mutation(workspace, item, seed_counts.pop(item.name, 0)) for item in mutations]
    return all(results)


def main() -> int:
    """Returns 0 if the unmutated control passes and every selected mutant is caught."""
    mutations = {
        entry["name"]: Mutation(**entry | {"file": f"{directory}/{entry['file']}"})
        for name, directory in SOURCE_DIRECTORIES.items()
        for entry in tomllib.loads(Path(__file__).with_name(name).read_text())["mutations"]
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", nargs="+", choices=mutations, default=list(mutations))
    parser.add_argument("--seeds", type=int, default=0, help="also fuzz each mutant")
    arguments = parser.parse_args()
    selected = [mutations[name] for name in arguments.only]
    seed_counts = dict.fromkeys(arguments.only, arguments.seeds)
    protocol_mutations = [replace(item, model_tests=[], cases=[]) for item in selected if item.tests]
    supervisor_mutations = [item for item in selected if item.simulation_tests]
    # Each kind of test has its own build profile, so running them in parallel repeats no mutant's build.
    suites = {
        "tests-0": protocol_mutations[0::2],
        "tests-1": protocol_mutations[1::2],
        "models": [replace(item, tests=[], cases=[]) for item in selected if item.model_tests],
        **{f"simulations-{index}": supervisor_mutations[index::4] for index in range(4)},
        "cases": [replace(item, tests=[], model_tests=[]) for item in selected if item.cases],
    }
    if untested := set(seed_counts) - {item.name for items in suites.values() for item in items}:
        sys.exit(f"no tests, model_tests or cases for: {', '.join(sorted(untested))}")
    with ThreadPoolExecutor() as executor:
        futures = [executor.submit(check_suite, suite, items, seed_counts) for suite, items in suites.items() if items]
    results = [future.result() for future in futures]
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
