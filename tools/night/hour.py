"""The stand-in assembler on 32 machines, with a fault every two minutes."""

from __future__ import annotations

import hashlib
import os
import random
import subprocess as sp
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM
from time import sleep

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


def natively(repeats: int) -> tuple[str, float]:
    """The answer, and the time of the main phase for each repeat."""
    log = sp.run(program(repeats), check=True, capture_output=True, text=True).stderr
    say("natively: " + next(line for line in log.splitlines() if line.startswith("correct ")))
    return answer(), correcting_time(log.splitlines()) / repeats


def hour() -> None:
    """It gives the native answer, ends on all of its nodes, and keeps 80% of the pace that it has without faults.
    That pace is the better of two runs of about `calm` minutes, in their main phase. Between them comes the run with faults,
    on the same reads repeated to last `minutes`, of which all counts."""
    job, chance, period = Job(32), random.Random(seed := setting("seed", random.randrange(10**6))), setting("period", 120)

    def spread(repeats: int, faults: int) -> tuple[str, float]:
        began = now()
        job.launch("run", *job.where, "--job-dir", JOB, *setting("options", "").split(), "--", *program(repeats))
        for turn in range(faults):
            job.run_for(began + (turn + 0.5) * period - now())
            if job.is_alive():
                strike(job, FAULTS[(seed + turn) % len(FAULTS)], chance.choice([it for it in job.nodes if it is not job.front]))
        job.run_for(3600 * repeats)
        seconds = now() - began
        if job.exit_status() != 0:
            leave(1, f"with {faults} faults it did not finish: status {job.exit_status()}")
        sleep(1)
        return answer(), seconds

    def calmly() -> float:
        spread(1, 0)
        return correcting_time(job.said)

    make_reads(sample := 8000 + 2000 * len(os.sched_getaffinity(0)))
    make_reads(setting("bases", 0) or int(sample * setting("calm", 3) * 60 / natively(1)[1]))
    before = calmly()
    repeats = min(max(1, round(setting("minutes", 60) * 60 / before)), MOST_COUNT // MIN_COUNT)
    say(f"seed {seed}; {repeats} repeats")
    given, stormy = spread(repeats, faults := max(1, int(repeats * before / period)))
    count, faults = len(job.members()), min(faults, round(stormy / period))
    calm = repeats * min(before, calmly())
    say(text := f"after {faults} faults, in {stormy:.0f} s against {calm:.0f}: {calm / stormy:.0%} of its pace, ending on {count} nodes")
    is_right = natively(repeats)[0] == given
    leave(int(not is_right or calm / stormy < 0.8 or count < len(job.nodes)), f"{'the native' if is_right else 'A WRONG'} answer {text}")
