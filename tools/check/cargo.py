"""Builds the workspace, and lists its tests."""

from __future__ import annotations

import json
import subprocess
from pathlib import Path
from typing import NamedTuple

# As scripts/test builds, so that neither makes the other compile anything again.
BUILD = "cargo build --release --locked --workspace --bins --tests --message-format json-render-diagnostics"
# They have hundreds of tests, which are chosen one by one.
WIDE = ("cli", "conformance")


class Test(NamedTuple):
    """A test binary, or one test of a wide one."""

    # The crate's folder, from the repository's root.
    crate: str
    target: str
    binary: str = ""
    name: str | None = None


class Built(NamedTuple):
    tessellate: str
    tests: list[Test]


def target_directory(root: Path) -> Path:
    metadata = subprocess.check_output(["cargo", "metadata", "--no-deps", "--format-version=1"], cwd=root)
    return Path(json.loads(metadata)["target_directory"])


def names_in(binary: str) -> list[str]:
    listing = subprocess.check_output([binary, "--list", "--format", "terse"], text=True)
    return [line.removesuffix(": test") for line in listing.splitlines() if line.endswith(": test")]


def build(root: Path) -> Built | None:
    """None if it fails, which cargo has then explained."""
    cargo = subprocess.run(BUILD.split(), cwd=root, stdout=subprocess.PIPE, text=True)
    if cargo.returncode != 0:
        return None
    programs, tests = {}, []
    for message in map(json.loads, cargo.stdout.splitlines()):
        binary = message.get("executable")
        if binary is None:
            continue
        target, kind = message["target"]["name"], message["target"]["kind"][0]
        crate = str(Path(message["manifest_path"]).parent.relative_to(root))
        if not message["profile"]["test"]:
            programs[target] = binary
        elif target in WIDE:
            tests += [Test(crate, target, binary, name) for name in names_in(binary)]
        else:
            tests.append(Test(crate, "lib" if kind == "lib" else target, binary))
    return Built(programs["tessellate"], sorted(tests))
