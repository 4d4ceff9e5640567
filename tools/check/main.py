"""Builds, lints, and runs the tests and cases that your changes need, within a budget of time.

The status is 0 if all that ran has passed, 1 if anything failed, and 2 if the check could not be made.
It ends by saying what it left to CI. Whatever failed last time runs first, whatever the budget.
"""

from __future__ import annotations

import argparse
import fcntl
import os
import shlex
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import cargo
import cases
import changes
import choose
import pool
import summary
import tasks
from choose import Need
from history import History
from pool import Result, Task, Verdict

ROOT = Path(__file__).resolve().parents[2]
# The tests get this much of the budget, however long the build has taken.
LEAST_SHARE = 1 / 3
SHOWN_LINES = 60
# It needs the binary, for the page of commands. CI does not run it, so it is never left.
SITE = Task("links in the documents", "lints", ("scripts/site",), seconds=30, is_required=True)


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/check", description=__doc__)
    parser.add_argument("--base", metavar="COMMIT", help="compare with this (default: where this branch left main)")
    parser.add_argument("--budget", metavar="SECONDS", type=int, default=180, help="the build included (default: 180)")
    parser.add_argument("--list", action="store_true", help="build, and only list what is needed, in order")
    return parser.parse_args()


def lints(paths: frozenset[str]) -> list[Task]:
    """What keeps no time, and so can run beside the build."""
    commands = {"lists": ("scripts/test-bugs", "--lists"), "lint": ("scripts/lint", "--only", *sorted(paths))}
    if choose.any_in(paths, "tools/check", "tests/bugs/README.md"):
        commands["tools/check"] = ("python3", "-m", "unittest", "discover", "-s", "tools/check/tests")
    return [Task(name, "lints", command, is_required=True) for name, command in commands.items()]


def show(result: Result) -> None:
    if result.verdict is Verdict.FAILED:
        print(f"FAILED {result.task.name}, which is: {shlex.join(result.task.command)[:400]}")
        print(*(f"  {line}" for line in result.output.splitlines()[-SHOWN_LINES:]), sep="\n", flush=True)
    elif result.verdict is not Verdict.LEFT:
        print(f"{result.verdict.value} {result.task.name} ({result.seconds:.0f} s)", flush=True)


def check(options: argparse.Namespace, state: Path) -> int:
    began = time.monotonic()
    cores = len(os.sched_getaffinity(0))
    changed = changes.since(ROOT, options.base)
    print(f"{len(changed.paths)} paths differ from {options.base or 'main'}. Building, on {cores} cores.", flush=True)
    with ThreadPoolExecutor() as threads:
        linting = threads.map(pool.run_one, [] if options.list else lints(changed.paths))
        built = cargo.build(ROOT)
        results = list(linting)
    if built is None:
        print("FAILED the build, so no test was run")
        return 1
    for result in results:
        show(result)

    history, every_case = History.load(state / "history.json"), cases.read(ROOT)
    needs: dict[cargo.Test | cases.Case, Need] = {}
    needs.update(choose.tests_for(changed, built.tests).items())
    needs.update(choose.cases_for(changed, every_case, cases.places(ROOT)).items())
    chosen = tasks.in_order(built.tests, every_case, needs, history, cores)
    if any(path.endswith(".md") or choose.is_in(path, "docs") for path in changed.paths):
        chosen.insert(0, (Need.CHANGED, SITE))
    if options.list:
        for need, task in chosen:
            print(f"{need.name.lower():11} {task.seconds:4.0f} s  {task.name}")
        return 0

    # Every answer is checked here, so a kernel that might lose a store will do.
    os.environ.update(TESSELLATE=built.tessellate, TESSELLATE_TRUST_KERNELS="1")
    deadline = max(began + options.budget, time.monotonic() + options.budget * LEAST_SHARE)
    for result in pool.run([task for _, task in chosen], cores, deadline):
        show(result)
        results.append(result)
        if result.verdict is not Verdict.LEFT:
            history.note(result)
            history.save(state / "history.json")

    left = [it.task.name for it in results if it.verdict is Verdict.LEFT]
    (state / "left.txt").write_text("".join(f"{name}\n" for name in left))
    others = len(built.tests) + sum(not it.is_open for it in every_case) - sum(it is not SITE for _, it in chosen)
    close = {task.name for need, task in chosen if need is Need.CHANGED}
    print("", *summary.lines(results, close, f"{others} other tests and cases"), sep="\n")
    print(summary.total(results, time.monotonic() - began))
    return summary.status(results)


def main() -> int:
    options = arguments()
    os.chdir(ROOT)
    try:
        state = cargo.target_directory(ROOT) / "check"
        state.mkdir(parents=True, exist_ok=True)
        with (state / "lock").open("w") as lock:
            # Two at once would starve each other's tests, and lose each other's failures.
            fcntl.flock(lock, fcntl.LOCK_EX)
            return check(options, state)
    except subprocess.CalledProcessError as error:
        print(f"check: {shlex.join(map(str, error.cmd))} failed. {error.stderr or ''}".strip(), file=sys.stderr)
        if error.cmd[0] == "git":
            print("check: name a commit with --base", file=sys.stderr)
    except OSError as error:
        print(f"check: {error}", file=sys.stderr)
    except KeyboardInterrupt:
        return 130
    return 2


if __name__ == "__main__":
    sys.exit(main())
