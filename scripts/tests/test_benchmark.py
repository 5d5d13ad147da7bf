"""Tests of scripts/benchmark.py. The command tests use the binaries that `cargo test` builds."""

import json
import os
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from live_benchmark.builds import REPOSITORY
from live_benchmark.cases import create_failover, scale_timing
from live_benchmark.metrics import HostDelay, find_repair_phases, fit_core_seconds, summarize_phase, summarize_run
from live_benchmark.slot_times import compute_wall_ms_per_slot, compute_wall_ms_percentile
from run_results import RunResults, compute_percentile

BINARY_DIRECTORY = Path(os.environ.get("CARGO_TARGET_DIR", REPOSITORY / "target"), "debug")
SMALL_OVERRIDES = ["builders.count=2", "payload.size=10kB", "timing.slot=400ms", "prover.cost=5ms"]


def create_run(slot_count=10):
    rows = [
        {
            "slot": str(slot),
            "outcome": "proven",
            "saved_in_slot": str(slot + 1),
            "fault": "",
            "proof_p50_ms": "200",
            "proof_host_lateness_p99_ms": "1",
        }
        for slot in range(1, slot_count + 1)
    ]
    summary = {
        "complete": True,
        "promises": {"agreement": {"status": "holds"}},
        "slot_count": slot_count,
        "slot_ms": 1200,
        "observation_deadline_ms": 900,
        "cpu_seconds_per_slot": 7.0,
        "timing_valid": True,
        "host_overloaded_slots": {"slot_count": 0},
        "histograms": {"time_to_save_ms": [[100, 98], [300, 2]]},
    }
    return RunResults(summary, rows)


class MetricsTest(unittest.TestCase):
    def test_percentile_is_nearest_rank_over_unordered_bins(self):
        bins = [(30.0, 1), (10.0, 50), (20.0, 24), (20.0, 25)]
        self.assertEqual([compute_percentile(bins, percent) for percent in (50, 51, 99, 100)], [10, 20, 20, 30])
        self.assertIsNone(compute_percentile([], 50))

    def test_phase_pools_the_blocks_whose_save_is_due_in_it(self):
        run = create_run()
        run.rows[3] |= {"saved_in_slot": "6"}
        run.rows[4] |= {"outcome": "empty"}
        save_times = {3: [(9000, 100)], 4: [(1400, 10)], 6: [(200, 90)], 7: [(9000, 100)]}
        figures = summarize_phase(run, save_times, range(5, 8))
        self.assertEqual((figures.time_to_save_p50_ms, figures.time_to_save_p99_ms), (200, 1400))
        self.assertEqual((figures.slot_count, figures.saved_in_next_slot_count, figures.empty_slot_count), (3, 1, 1))

    def test_host_delay_near_the_deadline_excludes_other_slots(self):
        run = create_run()
        run.rows[0] |= {"proof_p50_ms": "849", "proof_host_lateness_p99_ms": "40"}
        run.rows[1] |= {"proof_p50_ms": "949", "proof_host_lateness_p99_ms": "6"}
        run.rows[2] |= {"proof_p50_ms": "", "proof_host_lateness_p99_ms": ""}
        slots = summarize_run(run, [], has_clients=False).slots
        self.assertEqual(slots.host_delay, HostDelay(9, 1, 40, 2))
        self.assertEqual(slots.host_delay_near_deadline, HostDelay(1, 6, 6, 1))

    def test_clock_holds_only_with_valid_timing_promises_and_timely_saves(self):
        runs = [create_run() for _ in range(5)]
        runs[0].rows[0] |= {"outcome": "noop", "fault": "withhold-proof"}
        runs[1].rows[0] |= {"outcome": "noop"}
        runs[2].rows[0] |= {"saved_in_slot": "3"}
        runs[3].summary["timing_valid"] = False
        runs[4].summary["promises"]["agreement"]["status"] = "violated"
        verdicts = [summarize_run(run, [], has_clients=False).holds_clock for run in runs]
        self.assertEqual(verdicts, [True, False, False, False, False])

    def test_fitted_cpu_time_excludes_the_extra_slots(self):
        samples = [(0, 0), (4, 30), (8, 70), (12, 110), (16, 111)]
        rows = [{"slot": slot, "node_cpu_seconds": cpu, "supervisor_cpu_seconds": slot} for slot, cpu in samples]
        self.assertAlmostEqual(fit_core_seconds(rows, 12), 11)
        self.assertIsNone(fit_core_seconds(rows, 8))

    def test_wall_time_spans_the_observed_slot_starts(self):
        slot_times = {1: 0.0, 3: 10.0, 6: 11.5, 7: 50.0}
        self.assertEqual(compute_wall_ms_per_slot(slot_times, range(2, 6)), 500)
        self.assertIsNone(compute_wall_ms_per_slot(slot_times, range(2, 5)))

    def test_wall_time_percentile_covers_only_selected_slots_with_both_ends_observed(self):
        slot_times = {1: 0.0, 2: 1.0, 3: 3.0, 4: 13.0, 6: 99.0}
        self.assertEqual([compute_wall_ms_percentile(slot_times, [1, 2, 4], rank) for rank in (50, 99)], [1000, 2000])
        self.assertIsNone(compute_wall_ms_percentile(slot_times, [4, 5], 50))

    def test_repair_lasts_from_the_first_repaired_shard_to_the_last(self):
        run = create_run()
        self.assertEqual(find_repair_phases(run), {})
        for index, count in [(2, "0"), (4, "7"), (6, "1")]:
            run.rows[index]["repaired_shard_count"] = count
        self.assertEqual(find_repair_phases(run), {"before": range(2, 5), "repairing": range(5, 8)})

    def test_failover_phases_cover_every_block_once(self):
        for slot_count in (30, 31, 100, 2000):
            phases = create_failover(slot_count)[1].values()
            self.assertTrue(all(phases))
            self.assertEqual([slot - 1 for phase in phases for slot in phase], list(range(1, slot_count + 1)))


class CommandTest(unittest.TestCase):
    def setUp(self):
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def run_benchmark(self, *arguments):
        command = [sys.executable, "-B", REPOSITORY / "scripts/benchmark.py", *arguments, "--validators", "10"]
        command += ["--candidate", BINARY_DIRECTORY / "slotsim", "--tools", BINARY_DIRECTORY]
        command += ["--build-directory", self.directory / "build", "--output", self.directory / "output"]
        command += [f"--set={override}" for override in SMALL_OVERRIDES]
        return subprocess.run(command, capture_output=True, text=True, check=False, timeout=600)

    def read_runs(self):
        return json.loads((self.directory / "output/benchmark.json").read_text())["runs"]

    def test_alternates_versions_with_their_overrides_and_deletes_node_data(self):
        arguments = ["--reference=candidate", "--reference-set=seed=7", "--repeats=2", "--slots=3"]
        result = self.run_benchmark(*arguments, "--set=extra_slots=2")
        self.assertEqual(result.returncode, 0, result.stdout + result.stderr)
        order = [(run["version"], "seed=7" in run["arguments"]) for run in self.read_runs()]
        self.assertEqual(order, [("reference", True), ("candidate", False)] * 2)
        self.assertEqual(len(list(self.directory.glob("output/*/summary.json"))), 4)
        self.assertEqual(list(self.directory.glob("output/*/nodes")), [])

    def test_failover_reports_phases_and_the_history_verdict(self):
        result = self.run_benchmark("failover", "--reference=none", "--repeats=1", "--slots=30", "--clients=6")
        self.assertEqual(result.returncode, 0, result.stdout + result.stderr)
        [run] = self.read_runs()
        self.assertEqual(run["clients"]["exit_status"], 0)
        self.assertEqual(run["recovery_slots"]["caught_up"]["count"], 2)
        self.assertEqual(sum(phase["slot_count"] for phase in run["phases"].values()), 30)
        self.assertIn("p99 ms from slot 11:", "".join(run["clients"]["report"]))

    def test_unsaved_slots_fail_the_benchmark(self):
        arguments = ["shortest-slot", "--slot-lengths=400", "--reference=none", "--repeats=1", "--slots=2"]
        result = self.run_benchmark(*arguments, "--set=network.time_scale=0.01", "--candidate-set=timing.slot=100ms")
        self.assertEqual(result.returncode, 1, result.stdout + result.stderr)
        self.assertIn("holds its clock in 0 of 1 runs", result.stdout)

    def test_invalid_override_is_refused_before_any_run(self):
        result = self.run_benchmark("--reference=none", "--set=timing.slots=1s")
        self.assertEqual(result.returncode, 2)
        self.assertIn("timing.slots", result.stderr)
        self.assertFalse((self.directory / "output").exists())

    def test_scaling_to_the_standard_slot_changes_no_default(self):
        def get_digest(name, overrides):
            command = [BINARY_DIRECTORY / "slotsim", "run", "max-payload", "--engine=virtual", "--slots=5"]
            command += [f"--set={override}" for override in ["validators.count=10", *overrides]]
            subprocess.run([*command, "--output", self.directory / name], capture_output=True, check=True)
            return json.loads((self.directory / name / "summary.json").read_text())["digest"]

        self.assertEqual(get_digest("scaled", scale_timing(1200)), get_digest("default", []))
