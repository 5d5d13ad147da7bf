#!/usr/bin/env python3
"""Measures one node's payload downloads under a bounded load, and prints a line of results.

The node must have saved about 300 proven slots. Each load ends by itself, and ENDPOINT is a URL of `endpoints.json`.
"""

import argparse
import http.client
import json
import socket
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from dataclasses import dataclass
from urllib.parse import urlsplit

TIMEOUT_SECONDS = 60
# Without a limit, the kernel would accept a whole payload on behalf of a slow client.
SLOW_RECEIVE_BUFFER_BYTES = 65_536
SLOW_BYTES_PER_SECOND = 250_000
SAMPLE_COUNT = 9


@dataclass
class Download:
    seconds: float
    byte_count: int
    is_complete: bool


def send_request(address: str, path: str, is_slow: bool = False) -> http.client.HTTPConnection:
    connection = http.client.HTTPConnection(address, timeout=TIMEOUT_SECONDS)
    connection.connect()
    if is_slow:
        connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, SLOW_RECEIVE_BUFFER_BYTES)
    connection.request("GET", path)
    return connection


def download_body(address: str, path: str) -> Download:
    start = time.monotonic()
    return read_response(send_request(address, path), start, is_slow=False)


def read_response(connection: http.client.HTTPConnection, start: float, is_slow: bool) -> Download:
    byte_count = 0
    with closing(connection):
        response = connection.getresponse()
        body_start = time.monotonic()
        while part := response.read(16_384 if is_slow else 1_048_576):
            byte_count += len(part)
            if is_slow:
                time.sleep(max(0, body_start + byte_count / SLOW_BYTES_PER_SECOND - time.monotonic()))
        is_complete = response.status == 200 and str(byte_count) == response.getheader("Content-Length")
    return Download(time.monotonic() - start, byte_count, is_complete)


def format_latencies(address: str, paths: list[str]) -> str:
    downloads = [download_body(address, path) for path in paths]
    milliseconds = [1000 * download.seconds for download in downloads]
    status_seconds = statistics.median(download_body(address, "/v1/status").seconds for _ in paths)
    return (
        f"{sum(download.is_complete for download in downloads)} of {len(paths)} fetches complete, "
        f"first {milliseconds[0]:.0f} ms, median {statistics.median(milliseconds):.0f} ms, "
        f"max {max(milliseconds):.0f} ms; status {1000 * status_seconds:.1f} ms"
    )


def run_load(address: str, load: str, paths: list[str]) -> str:
    # Every load samples the same payloads. They outnumber the node's caches, so each one is retrieved.
    sample_paths, paths = paths[:SAMPLE_COUNT], paths[SAMPLE_COUNT:]
    if load in ("idle", "stalled"):
        with ExitStack() as stack:
            for path in paths[: 40 if load == "stalled" else 0]:
                stack.enter_context(closing(send_request(address, path, is_slow=True)))
            time.sleep(1)
            return format_latencies(address, sample_paths)
    is_slow = load == "slow"
    paths = {"slow": paths[:20], "burst-one": paths[:1] * 300, "burst-many": (paths * 300)[:300]}[load]
    with ThreadPoolExecutor(len(paths)) as pool:
        start = time.monotonic()
        connections = [send_request(address, path, is_slow) for path in paths]
        futures = [pool.submit(read_response, connection, start, is_slow) for connection in connections]
        time.sleep(1)
        latencies = format_latencies(address, sample_paths) if is_slow else f"{len(set(paths))} payloads"
        downloads = [future.result() for future in futures]
    seconds = sorted(download.seconds for download in downloads)
    megabits_per_second = 8e-6 * sum(download.byte_count for download in downloads) / seconds[-1]
    return (
        f"{sum(download.is_complete for download in downloads)} of {len(paths)} downloads complete, "
        f"p50 {statistics.median(seconds):.2f} s, p99 {seconds[len(seconds) * 99 // 100]:.2f} s, "
        f"{megabits_per_second:.0f} Mbit/s; {latencies}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("endpoint", metavar="ENDPOINT")
    parser.add_argument("loads", nargs="+", choices=["idle", "stalled", "slow", "burst-one", "burst-many"])
    arguments = parser.parse_args()
    address = urlsplit(arguments.endpoint).netloc
    with closing(send_request(address, "/v1/slots?limit=1000")) as connection:
        records = json.load(connection.getresponse())
    paths = [f"/v1/slots/{record['slot']}/payload" for record in records if record["outcome"] == "proven"]
    for load in arguments.loads:
        print(f"{load}: {run_load(address, load, paths)}", flush=True)
        # The nodes' caches of rebuilt payloads expire after 4 slots.
        time.sleep(6)


if __name__ == "__main__":
    main()
