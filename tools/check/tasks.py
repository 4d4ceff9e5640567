"""Turns the chosen tests and cases into commands, each with the cores and the time that it should take."""

from __future__ import annotations

import math
from collections.abc import Iterable, Mapping

from cargo import Test
from cases import Case
from choose import Need, urgency
from history import History
from pool import Task

# As in scripts/test and scripts/test-bugs: starved threads neither race nor keep time.
CORES_PER_TEST = 4
CORES_PER_QUIET_CASE = 4 / 3
# For what has not been timed. The cases' mean is about 9 s.
GUESSED_SECONDS = 10


def of_case(case: Case) -> Task:
    cores = CORES_PER_TEST if case.is_busy else CORES_PER_QUIET_CASE
    seconds = GUESSED_SECONDS if case.seconds is None else case.seconds
    return Task(case.name, f"cases of {case.group}", ("scripts/test-bugs", "--only", case.name), cores, seconds)


def of_test(test: Test, cores: int) -> Task:
    suite = f"{test.crate}:{test.target}"
    # A test that cannot run here says so, and passes.
    command = ("env", "--chdir", test.crate, test.binary, "--show-output")
    if test.name is not None:
        share = 1 if test.name.startswith(("one-node::", "native::")) else CORES_PER_TEST
        return Task(f"{suite}:{test.name}", f"tests of {suite}", (*command, "--exact", test.name), share, GUESSED_SECONDS)
    # The fault campaign runs twenty jobs at once, and holds them to times.
    share = cores if test.crate == "tools/faults" else 2 * CORES_PER_TEST
    threads = f"--test-threads={math.ceil(cores / CORES_PER_TEST)}"
    return Task(suite, "test binaries", (*command, threads), share, GUESSED_SECONDS)


def in_order(
    tests: Iterable[Test], cases: Iterable[Case], needs: Mapping[Test | Case, Need], history: History, cores: int
) -> list[tuple[Need, Task]]:
    """What is needed, and whatever failed last time: by need, then the worst class, then the quickest."""
    every: list[tuple[Test | Case, Task]] = [(it, of_test(it, cores)) for it in tests]
    every += [(it, of_case(it)) for it in cases if not it.is_open]
    ranked = []
    for source, task in every:
        task = task._replace(seconds=history.seconds.get(task.name, task.seconds))
        if task.name in history.failed:
            ranked.append((Need.FAILED_LAST, urgency(source), task._replace(is_required=True)))
        elif source in needs:
            ranked.append((needs[source], urgency(source), task))
    ranked.sort(key=lambda it: (it[0], it[1], it[2].seconds))
    return [(need, task) for need, _, task in ranked]
