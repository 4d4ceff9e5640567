"""Which tests and cases a change needs, and in what order. It looks at no file and no clock."""

from __future__ import annotations

from collections.abc import Iterable, Mapping
from enum import IntEnum
from pathlib import PurePosixPath

from cargo import Test
from cases import Case
from changes import Changes

WORST_FIRST = ["lost-data", "wrong-answer", "security", "crash", "hang", "lost-job", "broken-promise"]
EVERY_CRATE = {"Cargo.toml", "Cargo.lock"}
EVERY_CASE = {"tests/bugs/lib.sh", "tests/bugs/reproduce", "scripts/test-bugs"}
# What the command's tests of upgrades and the tests of `formats` read.
STORED = ("formats", "tests/samples", "crates/formats")


class Need(IntEnum):
    """Why something runs. The lowest go first."""

    FAILED_LAST = 0
    CHANGED = 1
    ONE_NODE = 2
    GROUP = 3
    WIDE_SUITE = 4


def is_in(path: str, place: str) -> bool:
    """A module may be a folder, a file, or both."""
    return path in (place, place + ".rs") or path.startswith(place + "/")


def any_in(paths: Iterable[str], *places: str) -> bool:
    return any(is_in(path, place) for path in paths for place in places)


def is_product(path: str) -> bool:
    parts = path.split("/")
    return path in EVERY_CRATE or (parts[0] == "crates" and "tests" not in parts and parts[-1] != "tests.rs")


def groups_of(path: str, places: Mapping[str, list[str]]) -> set[str]:
    """A part of the product that no group names might break any of them."""
    if not is_product(path) and path not in EVERY_CASE:
        return set()
    return {group for group, where in places.items() if any_in([path], *where)} or set(places)


def is_made_of(case: Case, path: str) -> bool:
    parts = PurePosixPath(path).parts
    if parts[:2] != ("tests", "bugs") or len(parts) < 4:
        return False
    if parts[2] == "cases":
        return parts[3] == case.name or f"../{parts[3]}" in case.text
    if parts[2] == "common":
        return "common" in case.text and PurePosixPath(parts[3]).stem in case.text
    return f"/{parts[2]}" in case.text


def cases_for(changes: Changes, cases: Iterable[Case], places: Mapping[str, list[str]]) -> dict[Case, Need]:
    groups = {group for path in changes.paths for group in groups_of(path, places)}
    of_cases = [path for path in changes.paths if is_in(path, "tests/bugs")]
    needs = {}
    for case in cases:
        # It may spin or fill the memory, and no result of it is a failure.
        if case.is_open:
            continue
        if case.name in changes.were_open or any(is_made_of(case, path) for path in of_cases):
            needs[case] = Need.CHANGED
        elif case.group in groups:
            needs[case] = Need.GROUP
    return needs


def need_of(test: Test, paths: frozenset[str]) -> Need | None:
    has_product = any(map(is_product, paths))
    of_crate = any_in(paths, test.crate, *EVERY_CRATE)
    if test.name is None:
        reads_a_change = (test.target == "layers" and has_product) or (
            test.crate == "crates/formats" and any_in(paths, *STORED)
        )
        return Need.CHANGED if of_crate or reads_a_change else None
    first, _, rest = test.name.partition("::")
    if any_in(paths, f"{test.crate}/tests/{test.target}/{first}") or (first == "upgrade" and any_in(paths, *STORED)):
        return Need.CHANGED
    if test.target == "conformance":
        guest = f"tests/guests/{rest.partition('::')[0]}"
        if guest + ".c" in paths or guest + ".cc" in paths:
            return Need.CHANGED
        has_header = any(is_in(path, "tests/guests") and path.endswith(".h") for path in paths)
        if first == "one-node" and (has_product or has_header or of_crate):
            return Need.ONE_NODE
    # One module of the command's tests cannot break another, unless it is the one that they share.
    shared = [f"{test.crate}/{it}" for it in ("src", "tests/cli/support", "tests/cli/main", "tests/cli/guests")]
    return Need.WIDE_SUITE if (any_in(paths, *shared) if test.target == "cli" else of_crate) else None


def tests_for(changes: Changes, tests: Iterable[Test]) -> dict[Test, Need]:
    return {test: need for test in tests if (need := need_of(test, changes.paths)) is not None}


def urgency(it: Test | Case) -> tuple[int, bool]:
    """The lowest go first: whole binaries, cases by their harm, and then single tests, of which one guest makes dozens."""
    if isinstance(it, Test):
        return (-1 if it.name is None else len(WORST_FIRST) + 1), False
    harm = WORST_FIRST.index(it.harm) if it.harm in WORST_FIRST else len(WORST_FIRST)
    return harm, not it.comes_first
