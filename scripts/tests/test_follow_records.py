"""Tests of the timeouts of examples/follow_records.py, with a simulated clock and mocks of its dependencies."""

import contextlib
import io
import runpy
import sys
import unittest
from itertools import repeat
from pathlib import Path
from unittest import mock

EXAMPLE_PATH = Path(__file__).resolve().parents[2] / "examples/follow_records.py"


class TimeoutTest(unittest.TestCase):
    def setUp(self):
        self.time_seconds = 0.0
        self.enterContext(contextlib.redirect_stderr(io.StringIO()))

    def advance_time(self, seconds):
        self.time_seconds += seconds

    def read_first_record(self, failure_durations):
        """Each event stream fails after the next of `failure_durations`, in seconds. The one after them has slot 1."""
        durations = iter(failure_durations)

        def iter_lines():
            if (duration := next(durations, None)) is not None:
                self.advance_time(duration)
                raise TimeoutError
            yield 'data: {"slot": 1}'

        httpx = mock.MagicMock(HTTPError=TimeoutError)
        httpx.Client().__enter__().stream().__enter__().iter_lines = iter_lines
        with mock.patch.dict(sys.modules, httpx=httpx, blake3=mock.Mock(), py_arkworks_bls12381=mock.Mock()):
            follow_records = runpy.run_path(str(EXAMPLE_PATH))["follow_records"]
        clock = mock.Mock(monotonic=lambda: self.time_seconds, sleep=self.advance_time)
        with mock.patch.dict(follow_records.__globals__, time=clock, Verifier=mock.Mock()):
            return next(follow_records(repeat("http://node.example", 1000), None))

    def test_continues_after_a_suspension_longer_than_the_run_timeout(self):
        self.assertEqual(self.read_first_record([3600]), {"slot": 1})

    def test_exits_once_every_node_has_been_silent_for_the_run_timeout(self):
        with self.assertRaisesRegex(SystemExit, "no node has served slot 1"):
            self.read_first_record(repeat(10))
        self.assertTrue(60 <= self.time_seconds < 71, self.time_seconds)
