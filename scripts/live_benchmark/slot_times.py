"""Measures the wall time of a range of slots, which the results give only for the whole run."""

import json
import threading
import time
from collections.abc import Iterable, Iterator
from contextlib import closing, contextmanager, suppress
from http.client import HTTPConnection, HTTPException
from pathlib import Path
from urllib.parse import urlsplit

from run_results import compute_percentile

POLL_INTERVAL_SECONDS = 0.02
REQUEST_TIMEOUT_SECONDS = 5

# The monotonic time at which a node first reported each slot.
SlotTimes = dict[int, float]


@contextmanager
def record_slot_times(run_directory: Path) -> Iterator[SlotTimes]:
    """Polls the status of the last builder, which no case crashes, while the context lasts."""
    address = urlsplit(json.loads((run_directory / "endpoints.json").read_text())[-1]["url"]).netloc
    slot_times: SlotTimes = {}
    stop_event = threading.Event()

    def poll_status() -> None:
        while not stop_event.wait(POLL_INTERVAL_SECONDS):
            connection = HTTPConnection(address, timeout=REQUEST_TIMEOUT_SECONDS)
            # The nodes exit before the run does.
            with suppress(OSError, HTTPException), closing(connection):
                connection.request("GET", "/v1/status")
                slot_times.setdefault(json.load(connection.getresponse())["slot"], time.monotonic())

    thread = threading.Thread(target=poll_status)
    thread.start()
    try:
        yield slot_times
    finally:
        stop_event.set()
        thread.join()


def compute_wall_ms_per_slot(slot_times: SlotTimes, slots: range) -> float | None:
    """Returns the mean over those of `slots` that lie between two observed slot starts."""
    observed = [slot for slot in range(slots.start, slots.stop + 1) if slot in slot_times]
    if len(observed) < 2:
        return None
    return 1000 * (slot_times[observed[-1]] - slot_times[observed[0]]) / (observed[-1] - observed[0])


def compute_wall_ms_percentile(slot_times: SlotTimes, slots: Iterable[int], percent: int) -> float | None:
    """Returns the percentile of the durations of those `slots` whose start and end were observed."""
    observed = (slot for slot in slots if slot in slot_times and slot + 1 in slot_times)
    return compute_percentile([(1000 * (slot_times[slot + 1] - slot_times[slot]), 1) for slot in observed], percent)
