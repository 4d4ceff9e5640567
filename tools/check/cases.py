"""Reads the cases of tests/bugs, and the code that each group of them is about."""

from __future__ import annotations

import os
import re
import subprocess
from pathlib import Path
from typing import NamedTuple

EXPECTED_TO_FAIL = ("tests/bugs/open.txt", "tests/bugs/limits.txt")


class Case(NamedTuple):
    name: str
    group: str
    harm: str
    seconds: int | None = None
    comes_first: bool = False
    is_open: bool = False
    is_busy: bool = False
    # Its script and the targets of its links, which name whatever it borrows.
    text: str = ""


def rows(listing: str) -> list[list[str]]:
    return [line.split() for line in listing.splitlines() if line[:1].isalnum()]


def first_words(listing: str) -> list[str]:
    return [row[0] for row in rows(listing)]


def text_of(folder: Path) -> str:
    links = [os.readlink(path) for path in folder.glob("*") if path.is_symlink()]
    script = folder / "case.sh"
    return "\n".join([script.read_text(errors="replace") if script.exists() else "", *links])


def read(root: Path) -> list[Case]:
    """A malformed line is read as far as it goes: `scripts/test-bugs --lists` reports it."""
    bugs = root / "tests/bugs"
    opened = {name for path in EXPECTED_TO_FAIL for name in first_words((root / path).read_text())}
    busy = set(subprocess.check_output([root / "scripts/test-bugs", "--busy"], text=True).split())
    cases = []
    for row in rows((bugs / "index.txt").read_text()):
        name, group, harm, figure, flag = (row + [""] * 4)[:5]
        seconds = int(figure) if figure.isdigit() else None
        text = text_of(bugs / "cases" / name)
        cases.append(Case(name, group, harm, seconds, flag == "first", name in opened, name in busy, text))
    return cases


def places(root: Path) -> dict[str, list[str]]:
    """Each group's folders and files, from the table in tests/bugs/README.md. There `a/b` is `crates/a/src/b`."""
    table = (root / "tests/bugs/README.md").read_text().partition("## The groups")[2]
    found = {}
    for group, where in re.findall(r"^\| `(\w+)` \|.*\| (.*) \|$", table, re.MULTILINE):
        names = re.findall(r"`([^`]+)`", where)
        found[group] = ["crates/" + name.replace("/", "/src/", 1).removesuffix(".rs") for name in names]
    return found
