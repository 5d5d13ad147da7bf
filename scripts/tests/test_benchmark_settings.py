"""Tests of scripts/benchmark_settings.py, with the binary that `cargo test` builds."""

import contextlib
import io
import unittest

from benchmark_settings import Measurement, Setting, format_table, measure_run, read_settings

from tests.test_benchmark import BINARY_DIRECTORY

BINARY = str(BINARY_DIRECTORY / "slotsim")


class SettingsBenchmarkTest(unittest.TestCase):
    def test_table_has_the_slowest_setting_first_with_its_ratios(self):
        candidate = {"standard": [Measurement(10, 1, 1)], "whole": [Measurement(time, 7, 2) for time in (90, 50, 60)]}
        lines = format_table(candidate, {"whole": [Measurement(120, 7, 2)]}).splitlines()
        self.assertEqual(lines[1].split(), ["whole", "60.0", "90.0", "6.00", "7", "2", "0.50"])

    def test_fault_raises_the_measured_events(self):
        def count_events(name):
            setting = Setting(name, slots=5, set=["validators.count=50"], faults=read_settings()[name].faults)
            return measure_run(BINARY, setting, 60).events_per_slot

        self.assertGreater(count_events("delay-100ms"), count_events("standard"))

    def test_refused_setting_has_no_measurement(self):
        with contextlib.redirect_stderr(io.StringIO()) as errors:
            self.assertIsNone(measure_run(BINARY, Setting("typo", set=["validator.count=4"]), 60))
        self.assertIn("exited with 2", errors.getvalue())
