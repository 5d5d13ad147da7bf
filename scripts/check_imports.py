#!/usr/bin/env python3
"""Lists the top-level modules of each crate that import each other, and exits with 1 if there are any."""

import re
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent


def read_code(path: Path) -> str:
    """Returns the text of a Rust file without its comments and its unit tests."""
    return re.sub(r"//.*", "", re.split(r"#\[cfg\(test\)\]\nmod \w+ \{", path.read_text())[0])


def list_imports(source_directory: Path) -> dict[str, set[str]]:
    """Maps each top-level module to those that it uses, directly or through the crate's re-exports."""
    texts: dict[str, str] = {}
    for path in source_directory.rglob("*.rs"):
        parts = [part for part in path.relative_to(source_directory).with_suffix("").parts if part != "mod"]
        if not any("test" in part for part in parts):
            texts[parts[0]] = texts.get(parts[0], "") + read_code(path).replace("super::" * len(parts), "crate::")
    root_text = texts.pop("lib", "") + texts.pop("main", "")
    owners = {module: module for module in texts}
    for module, names in re.findall(r"use (?:crate::|self::)?(\w+)::([^;]+);", root_text):
        if module in texts:
            definitions = re.findall(r"(?m)^pub \w+ (\w+)", texts[module]) if "*" in names else []
            owners |= dict.fromkeys(re.findall(r"\w+", names) + definitions, module)
    imports = {}
    for module, text in texts.items():
        paths = " ".join(re.findall(r"crate::(\{[^;]*\}|\w+)", text))
        imports[module] = {owners[name] for name in re.findall(r"\w+", paths) if name in owners} - {module}
    return imports


def find_cycles(imports: dict[str, set[str]]) -> set[frozenset[str]]:
    reachable = {module: set(targets) for module, targets in imports.items()}
    for middle in imports:
        for targets in reachable.values():
            if middle in targets:
                targets |= reachable[middle]
    cycles = {frozenset(other for other in reachable[module] if module in reachable[other]) for module in imports}
    return cycles - {frozenset()}


def main() -> int:
    cycle_count = 0
    for directory in sorted([ROOT / "src", *ROOT.glob("crates/*/src"), *ROOT.glob("crates/*/*/src")]):
        imports = list_imports(directory)
        for cycle in find_cycles(imports):
            cycle_count += 1
            print(f"import cycle in {directory.relative_to(ROOT)}:")
            for module in sorted(cycle):
                print(f"  {module} -> {', '.join(sorted(imports[module] & cycle))}")
    return int(cycle_count > 0)


if __name__ == "__main__":
    sys.exit(main())
