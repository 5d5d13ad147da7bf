"""Builds and runs the external baselines: the fan-out floor, the primitives and libp2p gossipsub."""

import re
import resource
import socket
import sys
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

from .builds import build_package
from .cases import STANDARD_SLOT_MS
from .host import (
    BenchmarkError,
    Command,
    get_core_count,
    log_progress,
    read_memory_bytes,
    read_steal_seconds,
    start_process,
    wait_for_exit,
)

TIMEOUT_SECONDS = 120
# 31 chunks of 64 KiB are one payload.
FANOUT_CHUNK_ARGUMENTS = ["65536", "31"]
FANOUT_SLOT_COUNT = 10
FANOUT_FIRST_PORT = 11000
LIBP2P_FIRST_PORT = 20000
LIBP2P_SLOT_COUNT = 5
LIBP2P_WARMUP_SLOT_COUNT = 1
# Each node dials 10 peers that have not dialled it.
LIBP2P_MIN_NODE_COUNT = 32
LIBP2P_NODE_BYTES = 65e6
LIBP2P_NODE_CORE_SECONDS = 0.08
LIBP2P_CORE_UTILIZATION = 0.4

# The group names are fields of `BaselineResult.figures`.
FANOUT_PATTERNS = [
    r"(?P<core_seconds_per_slot>[\d.]+) core-s/slot",
    r"p50 (?P<p50_ms>[\d.]+) ms, p99 (?P<p99_ms>[\d.]+)",
]
LIBP2P_PATTERNS = [
    r"slot_ms=(?P<slot_ms>\d+) cpu/slot=(?P<core_seconds_per_slot>[\d.]+).* peak_anonymous=(?P<private_gb>[\d.]+)GB",
    r"pooled .* delivered=(?P<delivery_count>\d+)/(?P<expected_count>\d+) .*p50=(?P<p50_ms>\d+) .*p99=(?P<p99_ms>\d+)",
]


@dataclass
class BaselineResult:
    name: str
    node_count: int | None
    failure: str | None = None
    steal_seconds: float = 0.0
    figures: dict[str, float] = field(default_factory=dict)
    output: list[str] = field(default_factory=list)


def find_used_port(ports: range) -> int | None:
    for port in ports:
        with socket.socket() as listener:
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            try:
                listener.bind(("127.0.0.1", port))
            except OSError:
                return port
    return None


def get_libp2p_node_limit() -> int:
    """Returns the nodes that fit in 80% of the available memory, and in the baseline's own limit of half the total."""
    return int(min(0.8 * read_memory_bytes("MemAvailable"), read_memory_bytes("MemTotal") / 2) / LIBP2P_NODE_BYTES)


def parse_figures(result: BaselineResult, patterns: list[str]) -> None:
    for pattern in patterns:
        if match := re.search(pattern, "\n".join(result.output)):
            result.figures |= {name: float(value) for name, value in match.groupdict().items()}
        elif not result.failure:
            aborted_lines = [line for line in result.output if line.startswith("ABORTED")]
            result.failure = aborted_lines[0] if aborted_lines else f"no output line matches {pattern}"


class Baselines:
    def __init__(self, source_directory: Path, build_directory: Path, libp2p_node_count: int | None) -> None:
        """Builds the packages, and writes nothing in `source_directory`."""
        self.source_directory, self.libp2p_node_count = source_directory.resolve(), libp2p_node_count
        self.executables: dict[str, Path] = {}
        for package in ["roofline"] if libp2p_node_count == 0 else ["roofline", "libp2p"]:
            if not (source_directory / package / "Cargo.toml").exists():
                raise BenchmarkError(f"--baselines {source_directory} has no {package}/Cargo.toml")
            target_directory = build_directory.resolve() / "baselines"
            self.executables |= build_package(source_directory / package, ["--target-dir", str(target_directory)])

    def run_all(self, node_count: int, output_directory: Path) -> Iterator[BaselineResult]:
        # `primitives` opens 1,000 files, and `fanout` a pipe for each node.
        _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
        yield self.run_fanout(node_count, output_directory)
        yield self.run_primitives(output_directory)
        if self.libp2p_node_count != 0:
            yield self.run_libp2p(self.libp2p_node_count or min(node_count, get_libp2p_node_limit()), output_directory)

    def run_fanout(self, node_count: int, output_directory: Path) -> BaselineResult:
        result = BaselineResult("fan-out floor", node_count)
        command = [str(self.executables["fanout"]), str(node_count), *FANOUT_CHUNK_ARGUMENTS, str(FANOUT_SLOT_COUNT)]
        self.run_program(result, command, output_directory, first_port=FANOUT_FIRST_PORT)
        parse_figures(result, FANOUT_PATTERNS)
        return result

    def run_primitives(self, output_directory: Path) -> BaselineResult:
        result = BaselineResult("primitives", None)
        self.run_program(result, [self.executables["primitives"]], output_directory)
        matches = (re.fullmatch(r"(.*\S)\s+([\d.]+) us", line) for line in result.output)
        result.figures = {f"{match[1]}, us": float(match[2]) for match in matches if match}
        return result

    def run_libp2p(self, node_count: int, output_directory: Path) -> BaselineResult:
        result = BaselineResult("libp2p gossipsub", node_count)
        node_limit = get_libp2p_node_limit()
        if not LIBP2P_MIN_NODE_COUNT <= node_count <= node_limit:
            result.failure = f"not run: needs {LIBP2P_MIN_NODE_COUNT} or more nodes, and memory allows {node_limit}"
            return result
        busy_ms = 1000 * node_count * LIBP2P_NODE_CORE_SECONDS / get_core_count()
        slot_ms = max(STANDARD_SLOT_MS, round(busy_ms / LIBP2P_CORE_UTILIZATION))
        arguments = map(str, [node_count, slot_ms, LIBP2P_SLOT_COUNT, LIBP2P_WARMUP_SLOT_COUNT])
        command = [sys.executable, "-B", str(self.source_directory / "libp2p/run_realtime.py"), *arguments]
        timeout_seconds = TIMEOUT_SECONDS + (LIBP2P_SLOT_COUNT + 1) * slot_ms / 1000
        self.run_program(result, command, output_directory, LIBP2P_FIRST_PORT, timeout_seconds)
        parse_figures(result, LIBP2P_PATTERNS)
        return result

    def run_program(
        self,
        result: BaselineResult,
        command: Command,
        output_directory: Path,
        first_port: int = 0,
        timeout_seconds: float = TIMEOUT_SECONDS,
    ) -> None:
        """Fills `result` but for its figures. The baselines use fixed ports, one for each node from `first_port`."""
        if port := find_used_port(range(first_port, first_port + (result.node_count or 0))):
            result.failure = f"not run: port {port} is in use"
            return
        log_progress(f"running {result.name}")
        start_steal_seconds = read_steal_seconds()
        # The files are on the same file system as the nodes' data.
        with tempfile.TemporaryDirectory(dir=output_directory.resolve()) as directory:
            environment = {"TMPDIR": directory, "NODE_BINARY": str(self.executables.get("gossip-node", ""))}
            with start_process(command, log_path := Path(directory, "log"), environment) as process:
                exit_status = wait_for_exit(process, timeout_seconds)
            result.output = log_path.read_text().splitlines()
        result.steal_seconds = read_steal_seconds() - start_steal_seconds
        if exit_status is None:
            result.failure = f"timeout after {timeout_seconds:.0f} s"
        elif exit_status != 0 and not any(line.startswith("ABORTED") for line in result.output):
            result.failure = f"exit status {exit_status}: {' '.join(result.output[-1:])}"
