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


def program(bases: int) -> list[str]:
    """Makes the reads of a genome. The stand-in's work is in proportion to its size."""
    sh("/tmp/simreads", "-o", SHARED / "g", "-g", bases, "-c", 30, "-l", 250, "-i", 600, "-e", 30000, "-r", 0)
    words = "/tmp/standin", "--profile", "larkspur", "--threads", setting("threads", 64), "-o", CONTIGS, SHARED / "g_1.fq", SHARED / "g_2.fq"
    return [str(it) for it in words]


def correcting_time(log: list[str]) -> float:
    return [float(line.split()[1]) for line in log if line.startswith("correct ")][-1]


def answer() -> str:
    digest = hashlib.sha256(CONTIGS.read_bytes()).hexdigest()
    CONTIGS.unlink()
    return digest


def natively(bases: int) -> tuple[str, float]:
    """The answer, and the bases corrected in each second."""
    log = sp.run(program(bases), check=True, capture_output=True, text=True).stderr
    return answer(), bases / correcting_time(log.splitlines())


def hour() -> None:
    """It gives the native answer, ends on all of its nodes, and keeps 80% of the pace that it has without faults.
    Pace is bases for each second. With faults it is that of the whole run, which would take `minutes` without them.
    Without faults it is that of the main phase alone, in a run of `calm` minutes, so that the start does not lower it."""
    job, chance, period = Job(32), random.Random(seed := setting("seed", random.randrange(10**6))), setting("period", 120)

    def spread(bases: int, has_faults: bool) -> tuple[str, float, int]:
        command, began, faults = program(bases), now(), 0
        job.launch("run", *job.where, "--job-dir", JOB, *setting("options", "").split(), "--", *command)
        # Faults cease when the calm pace would have ended the job, so that the last node has time to return.
        while has_faults and (due := (faults + 0.5) * period) < bases / calm:
            job.run_for(began + due - now())
            if not job.is_alive():
                break
            strike(job, FAULTS[(seed + faults) % len(FAULTS)], chance.choice([it for it in job.nodes if it is not job.front]))
            faults += 1
        job.run_for(10 * bases / native)
        seconds = now() - began
        if job.exit_status() != 0:
            leave(1, f"with {faults} faults it did not finish: status {job.exit_status()}")
        sleep(1)
        return answer(), seconds, faults

    _, native = natively(10_000 + 2000 * (len(os.sched_getaffinity(0)) - 1))
    spread(bases := int(native * setting("calm", 4) * 60), False)
    calm = bases / correcting_time(job.said)
    bases = int(calm * setting("minutes", 60) * 60)
    say(f"seed {seed}; bases a second: {native:.1f} natively, {calm:.1f} without faults; now {bases} bases with them")
    given, seconds, faults = spread(bases, True)
    share, count = bases / seconds / calm, len(job.members())
    text = f"after {faults} faults in {seconds:.0f} s: {share:.0%} of its pace, ending on {count} nodes"
    say(f"contigs of hash {given} {text}")
    is_right = natively(bases)[0] == given
    leave(int(not is_right or share < 0.8 or count < len(job.nodes)), f"{'the native' if is_right else 'A WRONG'} answer {text}")
