"""Runs commands side by side, within a number of cores and a deadline."""

from __future__ import annotations

import re
import subprocess
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from enum import Enum
from typing import NamedTuple

# What has not ended by then has hung.
LIMIT_S = 900
# How the cases, the harness's `lacks` and an ignored test say that they did not run.
SKIP = re.compile(r"^(?:SKIPPED \S+|skipped:|test \S+ +\.\.\. (?=ignored)) ?(.*)", re.MULTILINE)
PASSED = re.compile(r"^test result: ok\. (\d+) passed", re.MULTILINE)


class Task(NamedTuple):
    name: str
    # What it counts as in the summary.
    kind: str
    command: tuple[str, ...]
    cores: float = 1
    seconds: float = 0
    # It runs even past the deadline.
    is_required: bool = False


class Verdict(Enum):
    PASSED = "passed"
    FAILED = "failed"
    SKIPPED = "skipped"
    LEFT = "left to CI"


class Result(NamedTuple):
    task: Task
    verdict: Verdict
    seconds: float = 0
    output: str = ""

    def skips(self) -> list[str]:
        return SKIP.findall(self.output)


def run_one(task: Task, limit_s: float = LIMIT_S) -> Result:
    began = time.monotonic()
    try:
        # A pipe, since a job would roll a file back.
        done = subprocess.run(
            task.command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=limit_s
        )
    except subprocess.TimeoutExpired as late:
        output = (late.output or b"").decode(errors="replace")
        return Result(task, Verdict.FAILED, limit_s, f"{output}\nIt had not ended after {limit_s} s\n")
    result = Result(task, Verdict.PASSED, time.monotonic() - began, done.stdout.decode(errors="replace"))
    if done.returncode != 0:
        return result._replace(verdict=Verdict.FAILED)
    if result.skips() and sum(map(int, PASSED.findall(result.output))) <= len(result.skips()):
        return result._replace(verdict=Verdict.SKIPPED)
    return result


def run(tasks: Sequence[Task], cores: int, deadline: float) -> Iterator[Result]:
    """Gives one result for each task. They start in order, unless they would end after the deadline, on the monotonic clock.

    What has begun runs to its end, or a test that hangs would pass for one that was left.
    """
    running: dict[Future[Result], float] = {}

    def next_results() -> Iterator[Result]:
        for future in wait(running, return_when=FIRST_COMPLETED).done:
            del running[future]
            yield future.result()

    def has_time(task: Task) -> bool:
        return task.is_required or time.monotonic() + task.seconds <= deadline

    with ThreadPoolExecutor(cores) as threads:
        for task in tasks:
            while running and has_time(task) and round(sum(running.values()) + task.cores, 3) > cores:
                yield from next_results()
            if has_time(task):
                running[threads.submit(run_one, task)] = task.cores
            else:
                yield Result(task, Verdict.LEFT)
        while running:
            yield from next_results()
