#!/usr/bin/env python3
"""Puts the logs of scripts/campaign-every-promise together, with a line for each promise of list.md."""

from __future__ import annotations

import argparse
import re
import sys
from collections import Counter
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
# Each promise's id, and its last column.
CHECKED_BY: dict[str, str] = dict(re.findall(r"^\| `([a-z-]+)` \|.*\|.*\| (.*) \|$", (ROOT / "tools/promises/list.md").read_text(), re.MULTILINE))
EXPECTED = {word for name in ("open", "limits") for word in re.findall(r"^[a-z]\S+", (ROOT / f"tests/bugs/{name}.txt").read_text(), re.MULTILINE)}


def cases(column: str) -> list[str]:
    return [it for it in re.findall(r"`([a-z0-9-]+)`", column) if (ROOT / "tests/bugs/cases" / it).is_dir()]


def known_issues(promise: str) -> list[str]:
    """The expected failures whose heads cite it."""
    heads = {it: re.findall(r"^# Promise:.*", read(ROOT / "tests/bugs/cases" / it / "case.sh"), re.MULTILINE) for it in sorted(EXPECTED)}
    return [name for name, head in heads.items() if f"`{promise}`" in "".join(head)]


def scenarios(column: str) -> list[str]:
    return re.findall(r"`([a-z-]+)`", "".join(re.findall(r"Night [^.]*", column)))


def read(path: Path) -> str:
    return path.read_text(errors="replace") if path.exists() else ""


class Logs:
    def __init__(self, folder: Path) -> None:
        self.tour, self.night, self.cases = (read(folder / f"{name}.log") for name in ("tour", "night", "cases"))
        rows = re.findall(r"^([a-z-]+) +([\d-]+) +([\d-]+)$", self.tour, re.MULTILINE)
        self.recorded = {name: [int(it.replace("-", "0")) for it in counts] for name, *counts in rows}
        self.played = re.findall(r"^(ok|FAILED) ([a-z-]+) ", self.night, re.MULTILINE)
        self.reproduced = re.findall(r"^(holds|PRESENT|UNSURE) +([a-z0-9-]+) \(", self.cases, re.MULTILINE)

    def verdict(self, promise: str) -> tuple[str, str]:
        column = CHECKED_BY[promise]
        exercised, broken = self.recorded.get(promise, [0, 0])
        nights = [how for how, name in self.played if name in scenarios(column)]
        ran = [(how, name) for how, name in self.reproduced if name in cases(column)]
        present = {name for how, name in ran if how == "PRESENT"}
        held = sum(how == "holds" for how, _ in ran)
        figures = f"{exercised or '-':>9} {broken if exercised or broken else '-':>6} {nights.count('ok'):>4}/{len(nights)} {held:>4}/{len(cases(column))}"
        if broken or "FAILED" in nights or present - EXPECTED:
            return "BROKEN", figures
        if present:
            return "known limit", f"{figures}  {', '.join(sorted(present))}"
        if exercised:
            return "held in a record", figures
        return ("held in a case", figures) if nights or held else ("not exercised", f"{figures}  {column}")

    def gaps(self) -> list[str]:
        """What was to run, and gave no verdict."""
        found: list[str] = re.findall(r"^(?:HARNESS ERROR|NOT RUN|UNSURE).*", self.tour + self.cases, re.MULTILINE)
        named = {it for column in CHECKED_BY.values() for it in cases(column) + scenarios(column)}
        missing = sorted(named - {name for _, name in self.played + self.reproduced})
        return found + ["NOT RUN: the tour has no summary"] * (not self.recorded) + [f"NOT RUN: {', '.join(missing)}"] * bool(missing)


def report(logs: Logs) -> int:
    print(f"{'promise':21} {'verdict':16} {'exercised':>9} {'broken':>6} {'nights':>6} {'cases':>6}")
    totals = Counter[str]()
    for promise in CHECKED_BY:
        verdict, figures = logs.verdict(promise)
        totals[verdict] += 1
        issues = known_issues(promise)
        print(f"{promise:21} {verdict:16} {figures}" + f"  but for the known issues {', '.join(issues)}" * bool(issues))
    notes = re.findall(r"^(?:\d+ trials, |With default options|BROKEN |FAILED |PRESENT ).*", logs.tour + logs.night + logs.cases, re.MULTILINE)
    print("", *notes, *logs.gaps(), sep="\n")
    print(f"{len(CHECKED_BY)} promises: " + ", ".join(f"{count} {verdict}" for verdict, count in totals.most_common()))
    return 1 if totals["BROKEN"] else 2 if logs.gaps() else 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    what = parser.add_mutually_exclusive_group(required=True)
    what.add_argument("folder", type=Path, nargs="?", help="where the logs are")
    what.add_argument("--list", choices=["cases", "scenarios"], help="only name those that list.md cites")
    options = parser.parse_args()
    if options.folder:
        return report(Logs(options.folder))
    names = cases if options.list == "cases" else scenarios
    print(*dict.fromkeys(it for column in CHECKED_BY.values() for it in names(column)), sep="\n")
    return 0


sys.exit(main())
