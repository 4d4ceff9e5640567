#!/usr/bin/env -S python3 -B
"""Breaks a job's machines with nobody there to help it. See README.md."""

from __future__ import annotations

import argparse
import os
import shutil
import subprocess as sp
import sys
import tempfile
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import disks
import hour
import nodes
import requeue
from job import leave, move_in

EVERYWHERE, OWN_DISKS = "standing,ssh,slurm", "standing,store"
# Each scenario with its settings, and the sites at which it is run.
CAMPAIGN = {
    "network-outage": EVERYWHERE,
    "reboot-when-memory-is-tight": EVERYWHERE,
    "most-nodes-reboot": f"{EVERYWHERE},store",
    "node-returns": EVERYWHERE,
    "node-returns nodes=8 which=4,5,6,7 how=cut seconds=30": "ssh",
    "node-returns nodes=2 which=1 how=reboot": f"{EVERYWHERE},store",
    "reboots-in-turn": f"{EVERYWHERE},store",
    "flapping-nodes": EVERYWHERE,
    "flapping-nodes how=worker which=2": "standing",
    "reset-connections": EVERYWHERE,
    "frequent-failures": "standing",
    "spot-warning": EVERYWHERE,
    "spot-warning nodes=8 which=4,5,6,7": "store",
    "launcher-lost": f"{EVERYWHERE},store",
    "launcher-lost twice=1": "standing,ssh",
    "launcher-lost again=1": "standing,ssh",
    "spare-and-join": f"{EVERYWHERE},store",
    "slow-node": EVERYWHERE,
    "slow-node how=loss": EVERYWHERE,
    "dead-disk": "standing,ssh",
    "dead-disk disk=stuck": "standing,ssh",
    "dead-disk disk=slow": "standing,ssh",
    "dead-disk-then-neighbour": "standing",
    "stuck-disk-then-loss": "standing",
    "stuck-disk-then-loss how=cut": "standing",
    "dead-disk-then-stop": "store",
    "file-server-outage": EVERYWHERE,
    "loss-in-recovery": "standing",
    "two-neighbours": OWN_DISKS,
    "two-neighbours nodes=32 which=8,9,10,11,12,13,14,15": "standing",
    "rack-out-of-order": "store",
    "where-the-copies-are": OWN_DISKS,
    "requeue": "slurm",
}


def play(binary: str, name: str) -> None:
    try:
        scenario = {**vars(nodes), **vars(disks), "hour": hour.hour, "requeue": requeue.requeue}[name.replace("-", "_")]
        move_in(binary, hour.programs() | requeue.programs() if name in ("hour", "requeue") else {})
        scenario()
    except Exception as error:
        traceback.print_exc()
        leave(2, f"the scenario itself failed: {error!r}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, epilog="The scenarios: hour, " + ", ".join(dict.fromkeys(it.split()[0] for it in CAMPAIGN)))
    parser.add_argument("tessellate")
    parser.add_argument("scenarios", nargs="*", help='names, each with any settings, as in "node-returns how=cut" (default: all but hour)')
    parser.add_argument("--sites", help="only these of standing, ssh, store and slurm")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="scenarios at once (default: one for each core)")
    parser.add_argument("--out", type=Path, help="where the logs go (default: a new temporary folder)")
    options = parser.parse_intermixed_args()
    if os.getuid():
        parser.error("it needs root")
    out: Path = options.out or Path(tempfile.mkdtemp(prefix="night-"))
    out.mkdir(parents=True, exist_ok=True)
    print(f"the logs are in {out}", flush=True)
    plays = [] if options.scenarios else list(CAMPAIGN.items())
    for asked in options.scenarios:
        plays += [it for it in CAMPAIGN.items() if it[0].split()[0] == asked] or [(asked, options.sites or "standing")]
    runs = [[*words.split(), f"mode={site}"] for words, sites in plays for site in sites.split(",") if site in (options.sites or site)]

    with tempfile.TemporaryDirectory(prefix="night-") as folder, ThreadPoolExecutor(options.jobs) as pool:
        # A job's nodes must all be of one build, so a rebuild must not reach the campaign.
        binary = shutil.copy(options.tessellate, folder)

        def run(words: list[str]) -> int:
            """All of a scenario's processes, mounts and interfaces are in new namespaces, which end with it."""
            log = out / "_".join(words)
            inside = ["env", "--default-signal", "sh", "-c", '"$@"; exit', "sh", sys.executable, "-B", __file__, "--inside", binary, *words]
            with log.open("w") as file:
                status = sp.run(["unshare", "-mnpf", "--mount-proc", "--kill-child", *inside], stdin=sp.DEVNULL, stdout=file, stderr=file).returncode
            print(f"{'FAILED' if status else 'ok'} {' '.join(words)}: {''.join(log.read_text().splitlines()[-1:])}", flush=True)
            return status

        statuses = list(pool.map(run, runs))
    print(f"night: {statuses.count(0)} held, {len(statuses) - statuses.count(0)} did not")
    return max(map(abs, statuses), default=2)


if sys.argv[1:2] == ["--inside"] and os.getppid() == 1:
    play(*sys.argv[2:4])
sys.exit(main())
