"""The stand-in assembler on 32 machines, with a fault every two minutes."""

from __future__ import annotations

import hashlib
import os
import random
import subprocess as sp
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM
from time import sleep
from typing import NamedTuple

from job import JOB, Job, leave, setting
from machines import SHARED, Machine, now, say, sh

FAULTS = ["worker", "reboot", "pause", "warning", "cut", "empty-disk", "reset"]
# Longer than any lease.
OUTAGE_S = 20
# Of the stand-in's --min-count: its default, and its limit.
MIN_COUNT, MOST_COUNT = 3, 255
CONTIGS = SHARED / "contigs.fa"


def programs() -> dict[str, Path]:
    return {name: Path(__file__).resolve().parents[2] / "target/workloads" / name for name in ("standin", "simreads")}


def strike(job: Job, fault: str, node: Machine) -> None:
    say(f"{fault}: {job.name(node)}")
    if fault == "worker":
        return node.send(SIGKILL, job.pids(node)[1:])
    if fault == "reset":
        return node.reset_connections()
    if fault == "warning":
        node.send(SIGTERM, job.pids(node)[:1])
        job.run_for(OUTAGE_S)
    node.send(SIGSTOP) if fault == "pause" else node.cut() if fault == "cut" else node.power_off()
    job.run_for(OUTAGE_S)
    if fault == "empty-disk":
        sh("find", node.folder, "-mindepth", "1", "-delete")
    node.send(SIGCONT) if fault == "pause" else node.cut(False) if fault == "cut" else node.boot()


def make_reads(bases: int) -> None:
    sh("/tmp/simreads", "-o", SHARED / "g", "-g", bases, "-c", 30, "-l", 250, "-i", 600, "-e", 30000, "-r", 0)


def program(repeats: int) -> list[str]:
    """Repeated reads multiply the work and leave the graph as it is. A larger genome's would miss the caches more, and so have another pace."""
    options = "--profile", "larkspur", "--threads", setting("threads", 64), "--min-count", MIN_COUNT * repeats, "-o", CONTIGS
    return [str(it) for it in ("/tmp/standin", *options, *[SHARED / "g_1.fq", SHARED / "g_2.fq"] * repeats)]


def correcting_time(log: list[str]) -> float:
    return [float(line.split()[1]) for line in log if line.startswith("correct ")][-1]


def answer() -> str:
    digest = hashlib.sha256(CONTIGS.read_bytes()).hexdigest()
    assert CONTIGS.stat().st_size, "there are no contigs to compare"
    CONTIGS.unlink()
    return digest


class Native(NamedTuple):
    seconds: float
    answer: str
    correcting: float


def natively(repeats: int) -> Native:
    began = now()
    log = sp.run(program(repeats), check=True, capture_output=True, text=True).stderr
    say("natively: " + next(line for line in log.splitlines() if line.startswith("correct ")))
    return Native(now() - began, answer(), correcting_time(log.splitlines()))


def hour() -> None:
    """It gives the native answer, ends on all of its nodes, and keeps 80% of the pace that it has without faults.
    That pace is the better of two runs' main phases, while all of the run with faults counts.
    The reads are repeated to last `minutes`, as judged by a first run of about `calm` minutes. Every run's answer is compared."""
    job, chance, period = Job(32), random.Random(seed := setting("seed", random.randrange(10**6))), setting("period", 120)

    def spread(repeats: int, faults: int, native: Native) -> float:
        began = now()
        job.launch("run", *job.where, "--job-dir", JOB, *setting("options", "").split(), "--", *program(repeats))
        for turn in range(faults):
            job.run_for(began + (turn + 0.5) * period - now())
            if job.is_alive():
                strike(job, FAULTS[(seed + turn) % len(FAULTS)], chance.choice([it for it in job.nodes if it is not job.front]))
        job.run_for(10 * native.seconds)
        seconds = now() - began
        if job.exit_status() != 0:
            leave(1, f"with {faults} faults it did not finish: status {job.exit_status()}")
        sleep(1)
        if answer() != native.answer:
            leave(1, f"A WRONG answer after {faults} faults")
        return seconds

    make_reads(sample := 8000 + 2000 * len(os.sched_getaffinity(0)))
    make_reads(setting("bases", 0) or int(sample * setting("calm", 3) * 60 / natively(1).correcting))
    spread(1, 0, natively(1))
    once = correcting_time(job.said)
    repeats = min(max(1, round(setting("minutes", 60) * 60 / once)), MOST_COUNT // MIN_COUNT)
    native = natively(repeats)
    say(f"seed {seed}; {repeats} repeats, which natively take {native.seconds:.0f} s")
    spread(repeats, 0, native)
    calm = min(repeats * once, correcting_time(job.said))
    stormy, count = spread(repeats, faults := max(1, int(calm / period)), native), len(job.members())
    text = f"the native answer after {faults} faults, in {stormy:.0f} s against {calm:.0f}: {calm / stormy:.0%} of its pace, ending on {count} nodes"
    leave(int(calm / stormy < 0.8 or count < len(job.nodes)), text)
