"""Measures rows of docs/speed.md on a quiet host of 32 cores. scripts/publish-speed then rewrites that page.

  one-node         the real programs on one node, four at a time on cores of their own
  four-8, four-32  the same on four nodes and both links, with 8 or 32 threads, against 8 cores
  gain-32, gain-8  the programs that should gain on four nodes, against 32 or 8 cores
  sequential       the stand-in on 32 nodes of one core
  machines         eight separate machines: needs --hosts and --key, and runs on one of them
  hot-page, paths  the mutex and the counters; a fault, a scan and a migration
  mpi              ABySS and Ray under MPI, on SKESA's reads

Name some of a row's programs as in gain-32:xz,zstd. Runs that the results already hold for this commit, host
and size are not made again, so the same command resumes. It stops at the first wrong answer or time-out.
"""

import argparse
import json
import os
import platform
import random
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from queue import SimpleQueue

from rows import PROGRAMS, RACES, RESULTS, ROOT, WORKLOADS, genome, read_results
from runners import ONE_REPEAT, Failed, Racer

CORES = sorted(os.sched_getaffinity(0))


def describe_host():
    model = re.search(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())[1]
    memory = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") / 2**30
    return f"{len(CORES)} cores of {model}, {memory:.0f} GiB, Linux {platform.release().split('-')[0]}"


class Case:
    """One program of one row."""

    def __init__(self, row, program, options):
        self.row, self.program, self.options = row, program, options
        self.key = {"commit": options.commit, "host": describe_host(), "row": row, "program": program}
        if row in RACES or row == "mpi":
            self.key["genome"] = genome(program if row in RACES else "skesa", options.size)

    def missing(self, baseline=False):
        """How many repeats are still to be made. A baseline that has failed once gets no more."""
        held = read_results(self.options.results)
        held = [it for it in held if self.key.items() <= it.items() and it.get("baseline", False) == baseline]
        if baseline and (not self.options.baseline or any("failure" in it for it in held)):
            return 0
        return max(0, self.options.repeats - sum(len(next(iter(it.get("figures", {"": []}).values()))) for it in held))

    def record(self, measure, **marks):
        try:
            found = measure()
        except Failed as failure:
            found = {"failure": str(failure)}
        found = {"seed": self.options.seed, **marks, **found}
        with self.options.results.open("a") as results:
            results.write(json.dumps({"date": time.strftime("%F"), **self.key, **found}) + "\n")
        print(self.row, self.program, found, flush=True)
        if "failure" in found and not marks:
            sys.exit(f"bench-speed: {self.program} failed in {self.row}")

    def measure(self, cores):
        options = self.options
        if self.row in ONE_REPEAT:
            for _ in range(self.missing()):
                self.record(lambda: ONE_REPEAT[self.row](self.program, options, cores))
        elif self.missing() or self.missing(baseline=True):
            self.alternate(Racer(self.row, self.program, options, cores))

    def alternate(self, race):
        """The baseline has trials of its own, since running out of time ends a trial."""
        options = self.options
        while self.missing() or self.missing(baseline=True):
            if self.missing():
                self.record(lambda: race(1 if options.baseline else self.missing()))
            if self.missing(baseline=True):
                self.record(lambda: race(1, options.baseline, options.baseline_timeout), baseline=True)


def measure_row(row, programs, options):
    width = RACES[row].cores if row in RACES else 32
    if len(CORES) < width:
        sys.exit(f"bench-speed: {row} needs {width} cores")
    lanes, count = SimpleQueue(), len(CORES) // width if row == "one-node" else 1
    for lane in range(count):
        lanes.put(CORES[lane * width :][:width])

    def in_a_lane(program):
        cores = lanes.get()
        try:
            if not failed:
                Case(row, program, options).measure(cores)
        except (SystemExit, Failed) as failure:
            failed.append(failure)
        finally:
            lanes.put(cores)

    failed = []
    with ThreadPoolExecutor(count) as pool:
        list(pool.map(in_a_lane, programs))
    if failed:
        sys.exit(str(failed[0]))


def choice(word):
    row, _, names = word.partition(":")
    programs = names.split(",") if names else PROGRAMS.get(row)
    if not programs or set(programs) - set(PROGRAMS.get(row, [])):
        raise argparse.ArgumentTypeError(f"no such row or program: {word}")
    return row, programs


def parse_options():
    parser = argparse.ArgumentParser("scripts/bench-speed", description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("rows", nargs="*", type=choice, metavar="ROW", help="all but `machines`, if none is named")
    add("--size", default="minute", help="minute (the default), listed, or a share of listed such as 25%%")
    add("--repeats", type=int, default=3)
    add("--seed", type=int, default=random.randrange(10**6))
    add("--threads-per-core", type=lambda text: list(map(float, text.split(","))), default="0.5,1,2",
        help="tried natively, once each, to find the best thread count (0.5,1,2)")
    add("--seconds", type=int, default=5, help="for each run of paths (5)")
    add("--timeout", default="30m", help="for one run (30m)")
    add("--baseline", type=Path, metavar="FILE", help="the binary built at commit 74c9edc, to race in turn")
    add("--baseline-timeout", default="10m", help="for one of its runs (10m)")
    add("--hosts", help="eight running nodes")
    add("--key", help="their key")
    add("--commit", help="what is being measured, if this is not a git checkout")
    add("--results", type=Path, default=RESULTS, metavar="FILE")
    options = parser.parse_args()
    options.rows = options.rows or [choice(row) for row in PROGRAMS if row != "machines" or options.hosts]
    if "machines" in dict(options.rows) and not (options.hosts and options.key):
        parser.error("`machines` needs --hosts and --key")
    if not options.commit:
        options.commit = subprocess.check_output(["git", "rev-parse", "--short=7", "HEAD"], cwd=ROOT, text=True).strip()
    return options


def main():
    options = parse_options()
    options.results.parent.mkdir(exist_ok=True)
    packages = {"abyss-mpi": ["abyss"], "ray": ["ray"]} | {name: it.get("packages", []) for name, it in WORKLOADS.items()}
    needed = {package for _, programs in options.rows for name in programs for package in packages.get(name, [])}
    subprocess.run([ROOT / "scripts/install-packages", *needed], check=True)
    for row, programs in options.rows:
        measure_row(row, programs, options)


main()
