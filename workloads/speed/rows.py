"""What each row of the speed table runs, and where its runs are kept."""

import json
import os
import tomllib
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
TARGET = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")).resolve()
RESULTS = ROOT / "results/speed.jsonl"

WORKLOADS = {it["name"]: it for it in tomllib.loads((ROOT / "workloads/table.toml").read_text())["workload"]}
REAL = [name for name in WORKLOADS if "reads" in WORKLOADS[name] and not name.startswith("standin") and "requires" not in WORKLOADS[name]]
LINKS = {"fast": "", "slow": "--link-delay 1ms --link-rate 200M"}
FOUR_NODES = "--nodes 4 --cores-per-node 8"


@dataclass(frozen=True)
class Race:
    """Programs that run natively, and then under Tessellate on each link, in turn."""

    programs: list[str]
    cluster: str
    threads: int
    native_cores: int
    links: tuple[str, ...] = ("fast",)
    same_threads: bool = False  # Otherwise the native run has its best thread count.
    cores: int = 32


RACES = {
    "one-node": Race(REAL, "--nodes 1 --cores-per-node 8", 8, 8, cores=8),
    "four-8": Race(REAL, FOUR_NODES, 8, 8, ("fast", "slow"), same_threads=True),
    "four-32": Race(REAL, FOUR_NODES, 32, 8, ("fast", "slow"), same_threads=True),
    "gain-32": Race(["bwa", "minimap2", "wtpoa-cns", "xz", "zstd", "standin-larkspur"], FOUR_NODES, 32, 32, ("fast", "slow")),
    "gain-8": Race(["skesa", "standin-lean"], FOUR_NODES, 32, 8),
    "sequential": Race(["standin-larkspur"], "--nodes 32 --cores-per-node 1 -- --consistency sequential", 32, 32),
    "machines": Race(["standin-larkspur", "bwa", "wtpoa-cns"], "--hosts {hosts} --key {key}", 64, 8, cores=8),
}
PROGRAMS = {name: race.programs for name, race in RACES.items()} | {
    "hot-page": ["mutex", "counters"],
    "paths": ["paths"],
    "mpi": ["abyss-mpi", "ray"],
}


def genome(program, size):
    """`size` names one of the workload's inputs, or is a percentage of the listed one."""
    if not size.endswith("%"):
        return WORKLOADS[program][size]["genome"]
    listed = WORKLOADS[program]["listed"]["genome"]
    thousands = float(listed[:-1]) * {"k": 1, "m": 1000}[listed[-1]]
    return f"{round(thousands * float(size[:-1]) / 100)}k"


def read_results(path):
    return [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []
