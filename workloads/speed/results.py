"""Chooses the runs that are quoted."""

from dataclasses import dataclass
from statistics import median

from rows import PROGRAMS


@dataclass
class Series:
    """All the runs of one program in one row, with one commit, host and input."""

    records: list[dict]
    baseline: "Series | None" = None

    def __getitem__(self, figure):
        return [number for it in self.records for number in it.get("figures", {}).get(figure, [])]

    def note(self, name):
        return self.records[-1].get(name)

    def ratios(self, above, below):
        """Of each run, and the one that it was alternated with."""
        return [top / bottom for top, bottom in zip(self[above], self[below])]

    def ratio(self, above, below):
        return median(self.ratios(above, below))


class Results:
    """For each program of each row, the series that was measured last. No run of it is left out."""

    def __init__(self, records):
        def key(record):
            return [record.get(name) for name in ("row", "program", "commit", "host", "genome")]

        self.rows = {row: {} for row in PROGRAMS}
        self.failures = [it for it in records if "failure" in it and not it.get("baseline")]
        last = {(it["row"], it["program"]): key(it) for it in records if "figures" in it and not it.get("baseline")}
        for row, programs in PROGRAMS.items():
            for program in programs:
                same = [it for it in records if key(it) == last.get((row, program))]
                new = [it for it in same if "figures" in it and not it.get("baseline")]
                old = [it for it in same if it.get("baseline")]
                if new:
                    self.rows[row][program] = Series(new, Series(old) if old else None)

    def __getitem__(self, row):
        return self.rows[row]
