"""Each runner measures one program of one row, and returns what to record.

`figures` holds a list for each thing measured, with a number for each repeat.
"""

import json
import re
import subprocess
import tempfile
import time
from pathlib import Path

from rows import FOUR_NODES, LINKS, RACES, ROOT, TARGET, WORKLOADS, genome

PROGRAMS = TARGET / "workloads"


class Failed(Exception):
    """A wrong answer, a crash, or a run that was out of time."""


def run(command, cores, **settings):
    words = ["taskset", "--cpu-list", ",".join(map(str, cores)), *map(str, command)]
    done = subprocess.run(words, stdin=subprocess.DEVNULL, capture_output=True, text=True, **settings)
    if done.returncode:
        said = " ".join((done.stdout + done.stderr).split())
        raise Failed(f"{Path(words[3]).name} gave {done.returncode}: {said[-300:]}")
    return done.stdout


def bench(program, options, cores, *arguments):
    """One trial of scripts/bench, which checks every answer."""
    with tempfile.NamedTemporaryFile() as record:
        command = [TARGET / "release/tessellate-bench", program]
        command += ["--genome", genome(program, options.size)] if "reads" in WORKLOADS[program] else []
        run([*command, "--seed", options.seed, "--json", record.name, *arguments], cores)
        return json.loads(Path(record.name).read_text())["trials"][0]


def best_native_threads(race, program, options, cores):
    """Returns the count that was fastest, and those that were tried."""
    def seconds(threads):
        arguments = ["--native-only", "--native-cores", race.native_cores, "--threads", threads, "--repeats", 1]
        return bench(program, options, cores, *arguments)["native"][0]["wall_s"]

    tried = [round(race.native_cores * share) for share in options.threads_per_core]
    tried = [race.threads] if race.same_threads else tried
    return min(tried, key=seconds) if len(tried) > 1 else tried[0], tried


class Racer:
    def __init__(self, row, program, options, cores):
        self.race, self.program, self.options, self.cores = RACES[row], program, options, cores
        self.threads, self.tried = best_native_threads(self.race, program, options, cores)

    def __call__(self, repeats, binary=TARGET / "release/tessellate", timeout=None):
        race, options = self.race, self.options
        arguments = ["--tessellate", binary, "--repeats", repeats, "--timeout", timeout or options.timeout]
        arguments += ["--threads", race.threads, "--native-threads", self.threads, "--native-cores", race.native_cores]
        arguments += [f"--variant={LINKS[link]}" for link in race.links]
        arguments += race.cluster.format(**vars(options)).split()
        trial = bench(self.program, options, self.cores, *arguments)
        sides = zip(("native", *race.links), (trial["native"], *trial["tessellate"]))
        figures = {side: [round(it["wall_s"], 2) for it in runs] for side, runs in sides}
        return {"native_threads": self.threads, "tried": self.tried, "figures": figures}


def numbers(pattern, text):
    found = [float(number) for number in re.findall(pattern, text, re.MULTILINE)]
    if not found:
        raise Failed(f"nothing matches {pattern} in: {text}")
    return found


def hot_page(program, options, cores):
    workload, per_second = ("micro-mutex", 1e6) if program == "mutex" else ("micro-counters-20us", 1e3)
    figures = {}
    for link in LINKS if program == "mutex" else ["fast"]:
        arguments = ["--repeats", 1, "--threads", 32, "--native-cores", 8, f"--variant={LINKS[link]}"]
        trial = bench(workload, options, cores, *arguments, *FOUR_NODES.split())
        native, spread = trial["native"][0], trial["tessellate"][0][0]
        figures[f"{link}_native"] = [native["measured"][0] * per_second]
        figures[link] = [spread["measured"][0] * per_second]
        figures[f"{link}_transfers"] = [round(spread["stats"]["page_transfers"] / spread["stats"]["wall_s"])]
        if program == "mutex":
            figures[f"{link}_wait"] = spread["measured"][1:]
    return {"seconds": 2, "figures": figures}


def paths(_, options, cores):
    command = [ROOT / "scripts/bench-paths", "fault", "scan", "move", "--no-build", "--seconds", options.seconds]
    text = run(["timeout", options.timeout, *command], cores)
    patterns = {
        "scan": r"^scan +(\d+) MB/s",
        "tcp": r"sealed TCP (\d+) MB/s",
        "move": r"^move +p50 (\d+)",
        "move_allowed": r"^move .*allowed (\d+)",
    }
    for access in "load", "store":
        patterns[f"{access}_us"] = rf"^{access}, idle +p50 (\d+)"
        patterns[access] = rf"^{access}, idle .*?= ([\d.]+)x the floor"
        patterns[f"{access}_polling"] = rf"^{access}, idle .*?\(([\d.]+)x polling"
        for load in "busy", "crowded":
            patterns[f"{access}_{load}"] = rf"^{access}, {load} .*p99 \d+ us = ([\d.]+)x"
    return {"seconds": options.seconds, "figures": {name: numbers(it, text) for name, it in patterns.items()}}


MPI = {
    "abyss-mpi": ("/usr/lib/abyss/ABYSS-P -k 31 -o o.fa g_1.fq g_2.fq", "o.fa"),
    "ray": ("Ray -k 31 -p g_1.fq g_2.fq -o o", "o/Contigs.fasta"),
}


def mpi(program, options, cores):
    """Assembles SKESA's reads with a rank on each core."""
    command, contigs = MPI[program]
    with tempfile.TemporaryDirectory() as directory:
        simulate = [PROGRAMS / "simreads", "-o", "g", "-s", options.seed, "-g", genome("skesa", options.size)]
        run([*simulate, *WORKLOADS["skesa"]["reads"].split()], cores, cwd=directory)
        launch = ["timeout", options.timeout, "mpirun", "--allow-run-as-root", "--use-hwthread-cpus", "-np", len(cores)]
        began = time.monotonic()
        run([*launch, *command.split()], cores, cwd=directory)
        seconds = round(time.monotonic() - began, 2)
        run([PROGRAMS / "check-contigs", "g.ref.fa", contigs], cores, cwd=directory)
    return {"figures": {"native": [seconds]}}


ONE_REPEAT = {"hot-page": hot_page, "paths": paths, "mpi": mpi}
