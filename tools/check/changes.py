"""What differs between a base commit and the working tree."""

from __future__ import annotations

import subprocess
from pathlib import Path
from typing import NamedTuple

from cases import EXPECTED_TO_FAIL, first_words


class Changes(NamedTuple):
    # From the repository's root. A file that was moved is here under both its names.
    paths: frozenset[str]
    # The cases that were expected to fail at the base.
    were_open: frozenset[str] = frozenset()


def git(root: Path, *arguments: str) -> str:
    return subprocess.run(["git", *arguments], cwd=root, check=True, capture_output=True, text=True).stdout


def since(root: Path, base: str | None) -> Changes:
    """Committed or not. With no base, since this branch left main."""
    if base is None:
        base = git(root, "merge-base", "HEAD", "main").strip()
    paths = git(root, "diff", "--name-only", "--no-renames", "-z", base, "--")
    paths += git(root, "ls-files", "--others", "--exclude-standard", "-z")
    lists = git(root, "ls-tree", "--name-only", base, "--", *EXPECTED_TO_FAIL).split()
    were_open = (name for path in lists for name in first_words(git(root, "show", f"{base}:{path}")))
    return Changes(frozenset(filter(None, paths.split("\0"))), frozenset(were_open))
