"""Tests of examples/follow_records.py, with a simulated clock and mocks of its dependencies."""

import contextlib
import hashlib
import io
import runpy
import struct
import sys
import unittest
from itertools import count, repeat
from pathlib import Path
from unittest import mock

EXAMPLE_PATH = Path(__file__).resolve().parents[2] / "examples/follow_records.py"


def load_example(httpx=None):
    blake3 = mock.Mock(blake3=hashlib.sha256)
    with mock.patch.dict(sys.modules, httpx=httpx or mock.Mock(), blake3=blake3, py_arkworks_bls12381=mock.MagicMock()):
        return runpy.run_path(str(EXAMPLE_PATH))


class VerificationTest(unittest.TestCase):
    def test_decodes_an_extended_header_and_hashes_its_totals(self):
        start = struct.pack("<QBQQ32sIQ48s?", 9, 0, 7, 7, b"p" * 32, 1, 15, b"", True)
        data = start + bytes(241) + struct.pack("<32s32sIqIQ", b"s" * 32, b"c" * 32, 1, 2, 5, 3)
        decode = load_example()["Header"].decode
        plain, extended = decode(data), decode(b"extended" + b"\xff" * 20 + data)
        self.assertEqual((plain.slot, plain.parent_slot, plain.is_parent_proven, plain.builder_node), (9, 7, True, 5))
        self.assertEqual(vars(extended) | {"id": plain.id}, vars(plain))
        self.assertNotEqual(extended.id, plain.id)

    def test_certificate_needs_the_stake_of_a_quorum(self):
        def verify_signers(stakes, quorum, signers):
            genesis = {"chain_id": "", "state_root": "", "slot_duration_ns": 1, "public_keys": {"bls": "00" * 192 * 4}}
            verifier = load_example()["Verifier"](genesis | {"stakes": stakes, "quorum": quorum})
            verifier.verify_certificate({"signers": signers, "signature": ""}, mock.Mock(slot=1, id=""))

        verify_signers([5, 2, 1, 1], 7, "03")
        verify_signers(None, 3, "0e")
        for arguments in [([5, 2, 1, 1], 7, "0e"), ([5, 2, 1, 1], 7, "f5"), (None, 3, "03")]:
            with self.assertRaisesRegex(ValueError, "signers"):
                verify_signers(*arguments)


class ChainTest(unittest.TestCase):
    def test_exits_if_another_run_has_taken_the_address_after_the_genesis(self):
        clock = mock.Mock(monotonic=count().__next__)

        @contextlib.contextmanager
        def create_client(base_url, event_hooks=None, **_):
            """The node at `base_url` serves the chain of that name, and its stream has no record."""

            def send_request(*_, **__):
                response = mock.MagicMock(headers={"Slotsim-Chain-Id": base_url})
                response.raise_for_status().json.return_value = {"chain_id": base_url}
                response.iter_lines.return_value = [":"]
                response.__enter__.return_value = response
                for hook in (event_hooks or {}).get("response", []):
                    hook(response)
                return response

            yield mock.Mock(get=send_request, stream=send_request)

        follow_records = load_example(mock.Mock(HTTPError=TimeoutError, Client=create_client))["follow_records"]
        verifier = mock.Mock(return_value=mock.Mock(slot_seconds=1))
        self.enterContext(mock.patch.dict(follow_records.__globals__, time=clock, Verifier=verifier))
        self.enterContext(contextlib.redirect_stderr(io.StringIO()))
        for chain_id in ["aa", None]:
            with self.assertRaisesRegex(SystemExit, "no node has served slot 1"):
                next(follow_records(iter(["aa"] + ["bb"] * 1000), chain_id), None)


class TimeoutTest(unittest.TestCase):
    def setUp(self):
        self.time_seconds = 0.0
        self.enterContext(contextlib.redirect_stderr(io.StringIO()))

    def advance_time(self, seconds):
        self.time_seconds += seconds

    def read_first_record(self, failure_durations, saved_seconds=0, slot_seconds=1):
        """Each event stream fails after the next of `failure_durations`, in seconds.

        Those after them send comments until `saved_seconds`, and then slot 1.
        """
        durations = iter(failure_durations)

        def iter_lines():
            if (duration := next(durations, None)) is not None:
                self.advance_time(duration)
                raise TimeoutError
            while self.time_seconds < saved_seconds:
                self.advance_time(2)
                yield ":"
            yield 'data: {"slot": 1}'

        httpx = mock.MagicMock(HTTPError=TimeoutError)
        httpx.Client().__enter__().stream().__enter__().iter_lines = iter_lines
        follow_records = load_example(httpx)["follow_records"]
        verifier = mock.Mock(return_value=mock.Mock(slot_seconds=slot_seconds))
        clock = mock.Mock(monotonic=lambda: self.time_seconds, sleep=self.advance_time)
        with mock.patch.dict(follow_records.__globals__, time=clock, Verifier=verifier):
            return next(follow_records(repeat("http://node.example", 1000), None))

    def test_continues_after_a_suspension_longer_than_the_run_timeout(self):
        self.assertEqual(self.read_first_record([3600]), {"slot": 1})

    def test_exits_once_every_node_has_been_silent_for_the_run_timeout(self):
        with self.assertRaisesRegex(SystemExit, "no node has served slot 1"):
            self.read_first_record(repeat(10))
        self.assertTrue(120 <= self.time_seconds < 131, self.time_seconds)

    def test_waits_for_a_record_while_nodes_keep_their_streams_alive(self):
        self.assertEqual(self.read_first_record([], saved_seconds=1000), {"slot": 1})

    def test_stays_on_a_healthy_node_during_long_slots(self):
        self.assertEqual(self.read_first_record([], saved_seconds=240, slot_seconds=120), {"slot": 1})
        self.assertNotIn("leaving", sys.stderr.getvalue())

    def test_outlasts_a_failover_of_90_seconds(self):
        self.assertEqual(self.read_first_record([10] * 9), {"slot": 1})
