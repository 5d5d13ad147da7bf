"""Child processes, and what the kernel reports about the host."""

import contextlib
import os
import platform
import shlex
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

Command = Sequence[str | Path]


class BenchmarkError(Exception):
    """An invalid option or a failed build."""


@dataclass
class Hardware:
    processor: str
    core_count: int
    memory_gb: float
    file_system: str
    kernel: str


def log_progress(message: str) -> None:
    print(f"{time.strftime('%H:%M:%S')} {message}", file=sys.stderr, flush=True)


def get_output(command: Command, working_directory: Path | None = None) -> str:
    result = subprocess.run(command, cwd=working_directory, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        raise BenchmarkError(
            f"{shlex.join(map(str, command))} exited with {result.returncode}:\n{result.stderr[-2000:].strip()}"
        )
    return result.stdout.strip()


@contextlib.contextmanager
def start_process(
    command: Command, log_path: Path, environment: dict[str, str] | None = None
) -> Iterator[subprocess.Popen[bytes]]:
    """Starts `command` in a new process group, and kills that group on exit from the context."""
    with log_path.open("wb") as log:
        process = subprocess.Popen(
            command,
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            env=os.environ | (environment or {}),
            start_new_session=True,
        )
    try:
        yield process
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()


def wait_for_exit(process: subprocess.Popen[bytes], timeout_seconds: float) -> int | None:
    """Returns the exit status, or None after `timeout_seconds`."""
    try:
        return process.wait(timeout_seconds)
    except subprocess.TimeoutExpired:
        return None


def remove_directory(path: Path) -> None:
    """Removes `path`, in which killed processes may write until they have exited."""
    for _ in range(50):
        shutil.rmtree(path, ignore_errors=True)
        if not path.exists():
            return
        time.sleep(0.1)
    shutil.rmtree(path)


def read_field(path: str, name: str) -> str:
    """Returns the value of the first `name: value` line of `path`, or an empty string."""
    fields = (line.partition(":") for line in Path(path).read_text().splitlines())
    return next((value.strip() for key, _, value in fields if key.strip() == name), "")


def read_memory_bytes(name: str) -> int:
    return int(read_field("/proc/meminfo", name).split()[0]) * 1024


def read_steal_seconds() -> float:
    """Returns the CPU time that the hypervisor has withheld from all cores since boot."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def get_core_count() -> int:
    return len(os.sched_getaffinity(0))


def describe_hardware(output_directory: Path) -> Hardware:
    return Hardware(
        processor=read_field("/proc/cpuinfo", "model name") or platform.machine(),
        core_count=get_core_count(),
        memory_gb=round(read_memory_bytes("MemTotal") / 1e9, 1),
        file_system=get_output(["df", "--output=fstype", output_directory]).split()[-1],
        kernel=platform.release(),
    )
