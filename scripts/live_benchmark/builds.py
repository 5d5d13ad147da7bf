"""Builds the binaries, and copies them so that a later build cannot replace one during the benchmark."""

import hashlib
import json
import shutil
import tempfile
from pathlib import Path

from .host import BenchmarkError, get_output, log_progress

REPOSITORY = Path(__file__).resolve().parents[2]
WORKING_TREE = "working-tree"
HISTORY_TOOL = "slotsim-history"
SAVE_TIMES_TOOL = "slotsim-save-times"


def build_package(source_directory: Path, arguments: list[str]) -> dict[str, Path]:
    """Runs a release build, and returns the path of each executable by name."""
    log_progress(f"building {source_directory}")
    command = ["cargo", "build", "--release", "--locked", "--message-format=json-render-diagnostics", *arguments]
    messages = map(json.loads, get_output(command, source_directory).splitlines())
    return {message["target"]["name"]: Path(message["executable"]) for message in messages if message.get("executable")}


def build_commit(commit: str, build_directory: Path) -> Path:
    binary_path = build_directory / f"slotsim-{commit}"
    if not binary_path.exists():
        # Cargo detects changes by modification time, so two commits must not share a target directory.
        with tempfile.TemporaryDirectory(dir=build_directory.resolve()) as directory:
            archive_path = Path(directory, "source.tar")
            get_output(["git", "archive", "--output", archive_path, commit], REPOSITORY)
            get_output(["tar", "--extract", "--file", archive_path], Path(directory))
            executables = build_package(Path(directory), ["--bin", "slotsim", "--target-dir", "target"])
            executables["slotsim"].rename(binary_path)
    return binary_path


def prepare_binary(source: str, build_directory: Path, destination: Path) -> str:
    """Copies `slotsim` of `source` (the working tree, a file or a commit) to `destination`, and describes it."""
    if source == WORKING_TREE:
        binary_path = build_package(REPOSITORY, [])["slotsim"]
        description = "working tree at " + get_output(["git", "describe", "--always", "--dirty"], REPOSITORY)
    elif Path(source).is_file():
        binary_path = Path(source)
        description = f"{source} (SHA-256 {hashlib.sha256(binary_path.read_bytes()).hexdigest()[:12]})"
    else:
        try:
            commit = get_output(["git", "rev-parse", "--verify", f"{source}^{{commit}}"], REPOSITORY)
        except BenchmarkError:
            raise BenchmarkError(f"version {source!r} is neither a file nor a commit") from None
        binary_path, description = build_commit(commit, build_directory), f"{source} (commit {commit[:7]})"
    shutil.copy(binary_path, destination)
    return description


def build_tools(tool_directory: Path | None, destination_directory: Path) -> None:
    """Copies the tools of the cases with clients from `tool_directory`, or else from a build of the working tree."""
    names = [HISTORY_TOOL, SAVE_TIMES_TOOL]
    paths = {name: tool_directory / name for name in names} if tool_directory else build_package(REPOSITORY, [])
    for name in names:
        shutil.copy(paths[name], destination_directory)
