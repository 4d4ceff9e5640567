"""What earlier checks on this machine have found."""

from __future__ import annotations

import json
from dataclasses import dataclass, field
from pathlib import Path

from pool import Result, Verdict


@dataclass
class History:
    seconds: dict[str, float] = field(default_factory=dict)
    failed: set[str] = field(default_factory=set)

    def note(self, result: Result) -> None:
        """Only a pass clears a failure, or shows how long a test takes."""
        name = result.task.name
        if result.verdict is Verdict.FAILED:
            self.failed.add(name)
        elif result.verdict is Verdict.PASSED:
            self.failed.discard(name)
            self.seconds[name] = round(result.seconds, 1)

    def save(self, path: Path) -> None:
        fresh = path.with_suffix(".new")
        fresh.write_text(json.dumps({"seconds": self.seconds, "failed": sorted(self.failed)}))
        fresh.replace(path)

    @staticmethod
    def load(path: Path) -> History:
        if not path.exists():
            return History()
        saved = json.loads(path.read_text())
        return History(saved["seconds"], set(saved["failed"]))
