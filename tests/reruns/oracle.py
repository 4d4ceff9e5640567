#!/usr/bin/env python3
"""Stops random jobs, changes something, and gives their commands again.

Each must then end as it does natively: when it is killed there and given again, or when it is only
given after the change. Or else it must be refused, say how to go on, and leave every file alone.
"""

import argparse
import json
import os
import shlex
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from draws import Draw, Setting, apply, draw, furnish

PATIENCE = 60
Files = dict[str, tuple[str, bytes]]


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + PATIENCE
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError
        time.sleep(0.01)


class World:
    """A directory in which the draw's command is given, through `prefix`."""

    def __init__(self, top: Path, case: Draw, program: Path, prefix: list[str]) -> None:
        self.top, self.place, self.case = top, top / "work", case
        self.command = shlex.join([*prefix, str(program), *case.steps])
        self.variables = os.environ | {"XDG_STATE_HOME": str(top / "state"), "TESSELLATE_IGNORE": "first:second"}
        furnish(self.place)

    def start(self, setting: Setting) -> None:
        with open(self.top / "errors", "wb") as errors:
            line = ["bash", "-c", setting.line(self.command)]
            self.shell = subprocess.Popen(line, cwd=self.place, env=self.variables, stderr=errors, process_group=0)

    def errors(self) -> str:
        return (self.top / "errors").read_text()

    def reach(self, gate: str) -> None:
        wait_until(lambda: f"awaits ../{gate}" in self.errors())

    def change(self) -> None:
        apply(self.case.change, self.place / self.case.name)

    def finish(self) -> tuple[int, Files]:
        (self.top / "first").touch()
        (self.top / "second").touch()
        self.start(self.case.settings[1])
        return self.shell.wait(PATIENCE), self.files()

    def kill(self) -> None:
        with suppress(ProcessLookupError):
            os.killpg(self.shell.pid, signal.SIGKILL)
        self.shell.wait()

    def files(self) -> Files:
        found = (it for it in self.place.rglob("*") if it.is_file() and "tessellate-set-aside-" not in str(it))
        return {str(it.relative_to(self.place)): (oct(it.stat().st_mode), it.read_bytes()) for it in found}


def native_outcomes(top: Path, case: Draw, program: Path) -> list[tuple[int, Files]]:
    killed, late, unbroken, copied = (World(top / str(number), case, program, []) for number in range(4))
    name = str((killed.place / case.name).resolve().relative_to(killed.place))
    at_first = killed.files().get(name)
    (killed.top / "first").touch()
    killed.start(case.settings[0])
    killed.reach("second")
    killed.kill()
    # An output comes back if it has been deleted, or if the job had made it.
    comes_back = (case.change == "delete" or not at_first) and killed.files().get(name) != at_first
    killed.change()
    late.change()
    worlds = [late, killed, unbroken] if comes_back else [late, killed]
    # What is staged again may be the job's own result, which is then the next run's input.
    if case.change == "restage" and name in killed.files():
        (copied.place / name).write_bytes(killed.files()[name][1])
        worlds.append(copied)
    if case.settings[0].sink.endswith(">out"):
        # The first command's shell has made it, with the first umask.
        for world in worlds:
            (world.place / "out").touch()
    return [it.finish() for it in worlds]


def interrupt(world: World, tessellate: str) -> None:
    def ask(*words: str) -> subprocess.CompletedProcess[bytes]:
        job = next((world.top / "job").glob("program-*"), world.top / "job")
        return subprocess.run([tessellate, *words, job], env=world.variables, capture_output=True, timeout=PATIENCE)

    world.start(world.case.settings[0])
    world.reach("first")
    if world.case.stop != "early-kill":
        wait_until(lambda: ask("checkpoint").returncode == 0)
    (world.top / "first").touch()
    world.reach("second")
    launcher = json.loads(ask("status", "--json").stdout)["launcher_pid"]
    os.kill(launcher, signal.SIGTERM if world.case.stop == "stop" else signal.SIGKILL)
    world.shell.wait(PATIENCE)


def judge(world: World, allowed: list[tuple[int, Files]]) -> str:
    case, before = world.case, world.files()
    status, files = world.finish()
    # The shell has emptied it, or nobody has asked for it.
    if status == 125 or not case.settings[1].sink.endswith(">out"):
        for each in [before, files, *(it[1] for it in allowed)]:
            each.pop("out", None)
    if status != 125:
        wrong = sorted({name for name, _ in files.items() ^ allowed[0][1].items()})
        return "went on" if (status, files) in allowed else f"WRONG: status {status}, and other {wrong}"
    # Under --binary it may be another run, after which the script is not let succeed.
    if files != before and not (case.way == "binary" and (0, files) in allowed):
        return f"WRONG: the refusal changed {sorted({name for name, _ in files.items() ^ before.items()})}"
    if case.change == "nothing":
        return "WRONG: it was refused, though nothing had changed"
    return "refused" if "`tessellate " in world.errors() else "WRONG: the refusal does not say how to go on"


def trial(seed: int, tessellate: str, program: Path) -> str:
    case = draw(seed)
    with tempfile.TemporaryDirectory() as scratch:
        top = Path(scratch).resolve()
        allowed = native_outcomes(top, case, program)
        options = ["--binary", "program"] if case.way == "binary" else []
        prefix = [tessellate, "run", "--nodes", "2", "--cores-per-node", "1", "--job-dir", "../job", *options, "--"]
        world = World(top / "spread", case, program, prefix)
        world.variables |= {"SLURM_JOB_ID": "7"} if case.way == "requeue" else {}
        try:
            interrupt(world, tessellate)
            world.change()
            world.variables |= {"SLURM_RESTART_COUNT": "1"} if case.way == "requeue" else {}
            verdict = judge(world, allowed)
        except (TimeoutError, subprocess.TimeoutExpired):
            verdict = "WRONG: it hung"
            world.kill()
        if verdict.startswith("WRONG"):
            print(f"seed {seed}: {verdict}\n{case}\n{world.errors()}", flush=True)
        return verdict.split(":")[0]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tessellate", type=os.path.abspath)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--draws", type=int, default=100)
    parser.add_argument("--at-once", type=int, default=4)
    options = parser.parse_args()
    os.umask(0o022)
    with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor(options.at_once) as pool:
        program = Path(scratch) / "program"
        subprocess.run(["cc", "-O1", "-o", program, Path(__file__).with_name("program.c")], check=True)
        seeds = range(options.first_seed, options.first_seed + options.draws)
        verdicts = Counter(pool.map(lambda seed: trial(seed, options.tessellate, program), seeds))
    print(", ".join(f"{count} {verdict.lower()}" for verdict, count in verdicts.most_common()))
    sys.exit("WRONG" in verdicts)


if __name__ == "__main__":
    main()
