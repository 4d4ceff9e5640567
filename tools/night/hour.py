"""The stand-in assembler on 32 machines, with a fault every two minutes."""

from __future__ import annotations

import os
import random
import subprocess as sp
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

from job import JOB, Job, leave, setting
from machines import SHARED, Machine, now, say, sh

FAULTS = ["worker", "reboot", "pause", "warning", "cut", "empty-disk", "reset"]
# Longer than any lease.
OUTAGE_S = 20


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


def hour() -> None:
    """It gives the native answer, ends on all of its nodes, and keeps 80% of the pace that it has without faults.
    The program runs three times, each for about `minutes`: natively, without faults, and with them."""
    job, chance, period = Job(32), random.Random(seed := setting("seed", random.randrange(10**6))), setting("period", 120)
    reads = [SHARED / "g_1.fq", SHARED / "g_2.fq"]

    def program(output: str) -> list[str]:
        return [str(it) for it in ("/tmp/standin", "--profile", "larkspur", "--threads", setting("threads", 64), "-o", SHARED / output, *reads)]

    def natively(bases: int) -> float:
        sh("/tmp/simreads", "-o", SHARED / "g", "-g", bases, "-c", 30, "-l", 250, "-i", 600, "-e", 30000, "-r", 0)
        began = now()
        sp.run(program("native.fa"), check=True, capture_output=True)
        return now() - began

    def spread(output: str, faults: int) -> float:
        began = now()
        job.launch("run", *job.where, "--job-dir", JOB, *setting("options", "").split(), "--", *program(output))
        for turn in range(faults):
            job.run_for(began + (turn + 0.5) * period - now())
            if job.is_alive():
                strike(job, FAULTS[(seed + turn) % len(FAULTS)], chance.choice([it for it in job.nodes if it is not job.front]))
        job.run_for(10 * native)
        if job.exit_status() != 0 or (SHARED / output).read_bytes() != (SHARED / "native.fa").read_bytes():
            leave(1, f"with {faults} faults it did not give the native answer: status {job.exit_status()}")
        return now() - began

    sample = 4000 * len(os.sched_getaffinity(0))
    native = natively(int(sample * setting("minutes", 60) * 60 / natively(sample)))
    say(f"seed {seed}; natively it takes {native:.0f} s")
    calm = spread("calm.fa", 0)
    stormy, count = spread("stormy.fa", faults := max(1, int(calm / period))), len(job.members())
    text = f"the native answer after {faults} faults, in {stormy:.0f} s against {calm:.0f}: {calm / stormy:.0%} of its pace, ending on {count} nodes"
    leave(int(calm / stormy < 0.8 or count < len(job.nodes)), text)
