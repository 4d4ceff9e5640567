"""Says what a check found, and what it did not look at."""

from __future__ import annotations

from collections import Counter
from collections.abc import Collection, Sequence

from pool import Result, Verdict

ALWAYS_LEFT = "the open cases, the examples in Rust's documents, other people's tests, real programs, a night and the promises"


def lines(results: Sequence[Result], changed: Collection[str], unchosen: str) -> list[str]:
    """`changed` names the tasks whose absence a developer would not expect."""
    said = [f"Skipped {it.task.name}: {why}" for it in results for why in it.skips()]
    left = [it.task for it in results if it.verdict is Verdict.LEFT]
    said += [f"NOT RUN, though it has changed: {it.name} ({it.seconds:.0f} s)" for it in left if it.name in changed]
    if left:
        counts = ", ".join(f"{count} {kind}" for kind, count in Counter(it.kind for it in left).most_common())
        said.append(f"Left to CI for lack of time: {counts}. They are in target/check/left.txt, and a larger --budget runs more.")
    said.append(f"Left to CI as further from these changes: {unchosen}; {ALWAYS_LEFT}.")
    said += [f"FAILED {it.task.name}" for it in results if it.verdict is Verdict.FAILED]
    return said


def total(results: Sequence[Result], seconds: float) -> str:
    counts = Counter(it.verdict for it in results)
    return f"check: {', '.join(f'{counts[it]} {it.value}' for it in Verdict)}, in {seconds:.0f} s"


def status(results: Sequence[Result]) -> int:
    return int(any(it.verdict is Verdict.FAILED for it in results))
