"""`check TESSELLATE --tour`: trials that are chosen to leave nothing out, where the others are dealt at random."""

from __future__ import annotations

import random
from argparse import Namespace
from collections.abc import Callable, Iterator
from itertools import islice, zip_longest
from typing import Any

Plan = dict[str, Any]
SPREAD = ["--placement", "spread"]
SMALL = ["--memory-per-node", "24M"]
# How `assembly` is run: its arguments, and what it needs of Tessellate. Most have nothing but the defaults.
ASSEMBLIES: dict[str, tuple[list[str], list[str]]] = {
    "assembly": ([], []),
    "long-phases": (["phase_ms=4000", "phases=lqclqcbds"], []),
    "indexing": (["index_mb=96", "phases=lqc"], []),
    "binning": (["phases=bd"], SPREAD),
    "beyond": (["phases=lqcqcqcqc", "work=1"], SMALL),
    "forced-bins": (["phase_ms=700"], [*SPREAD, "--bins", "random"]),
}
# Its steps take seconds, so it cannot show how long a stuck disk holds the threads.
ASSEMBLY_FAULTS = """kill-worker kill-node kill-in-checkpoint destroy-in-checkpoint confirm+destroy old-disk two-workers short-pause short-cut
drop-connections long-pause isolate pair launcher-kill stop-term power-node drain drain+kill join+kill stacks chaos""".split()  # noqa: SIM905
ASSEMBLY_ALONE = ["kill-worker", "kill-node", "isolate", "reboot", "warning", "launcher-lost"]


class Tour:
    def __init__(self, options: Namespace, plans: Callable[[Namespace], Iterator[Plan]]) -> None:
        self.options, self.plans, self.random = options, plans, random.Random(options.seed)

    def deal(self, **changes: object) -> Iterator[Plan]:
        return self.plans(Namespace(**{**vars(self.options), "seed": self.random.randrange(1 << 30), **changes}))

    def each_fault(self, kinds: list[str], **changes: object) -> Iterator[Plan]:
        for kind in kinds:
            plan = next(it for it in self.deal(faults=[kind], short=0, **changes) if it["workload"] != "crowd")
            yield dict(plan, faults=[kind])

    def assemblies(self, rounds: int, **changes: object) -> Iterator[Plan]:
        plans = self.deal(workloads=["plain"], short=0, **changes)
        for name, (args, options) in list(ASSEMBLIES.items()) * rounds:
            plan, is_small = next(plans), options == SMALL
            link = self.random.choice([None, "1gbit"])
            # As in the dealt trials, only a default one has no interval. Of the others two commits are awaited, which would take `auto` two minutes.
            interval = ["--checkpoint-every", "10s"] if "spread" in options else []
            plan.update(workload=name, guest="assembly", args=args, options=options + interval, default=not interval, cores=2, link=link, gap=6, is_logged=True)
            plan.update(nodes=max(plan["nodes"], 3 + is_small), threads=8 if is_small else self.random.choice([24, 64, 200]))
            yield dict(plan, faults=[it for it in plan["faults"] if not (is_small and it == "chaos")])

    def many_nodes(self) -> Iterator[Plan]:
        plan = next(self.deal(workloads=["plain"], modes=["local"], faults=["kill-worker"], short=0))
        yield dict(plan, workload="many-nodes", nodes=40, cores=1, threads=16, options=SPREAD, default=False, faults=["kill-worker", "kill-node", "long-pause"])

    def upgrades(self) -> Iterator[Plan]:
        plans = self.deal(workloads=["plain", "files", "forking", "loans"], modes=["hosts", "local"], faults=["kill-worker"], short=0)
        for older in sorted(self.options.released.resolve().glob("*")) if self.options.released else []:
            for kind in "upgrade", "upgrade+kills":
                changes = {"options": SPREAD, "default": False, "pipe": False, "user": False, "at_exit": None}
                yield dict(next(plans), older=str(older), faults=[kind, "kill-worker", "stop-term"], **changes)

    def trials(self, attended: list[str], unattended: list[str], alone: list[str]) -> Iterator[Plan]:
        """`alone` has the workloads that need no operator. The parts take turns, so that a tour that is cut short has some of each."""
        modes = sorted(set(self.options.modes))
        nobody = {"unattended": True, "workloads": alone, "modes": [it for it in modes if it != "local"]}
        is_possible = "batch" in modes
        parts = [
            self.each_fault(unattended, **nobody),
            self.assemblies(4, faults=ASSEMBLY_FAULTS, modes=["hosts"] * 3 + modes),
            self.assemblies(1, faults=ASSEMBLY_ALONE, modes=["hosts", "ssh"], unattended=True),
            self.many_nodes(),
            self.upgrades(),
            islice(self.deal(**nobody), 10),
            islice(self.deal(), 2 * len(self.options.workloads)),
            self.each_fault([it for it in attended if is_possible or not it.startswith("slurm")]),
        ]
        for number, plan in enumerate(it for turn in zip_longest(*parts) for it in turn if it):
            # Only a worker of 64 MiB keeps its pages by default.
            yield dict(plan, number=number, keeps_all=plan["guest"] != "assembly" and self.random.random() < 0.5)
