"""What a seed stands for: a program, its command, how it is stopped, and what then changes."""

import random
from dataclasses import dataclass, replace
from pathlib import Path

INPUTS = ["a", "b", "reads/c", "today/d"]
FREE_NAMES = ["optional", "reads/more"]
OUTPUTS = ["result", "today/result"]
STEPS = {
    "read": INPUTS + FREE_NAMES,
    "rewrite": INPUTS,
    "replace": INPUTS,
    "write": OUTPUTS,
    "append": ["log"],
    "input": ["-"],
    "print": ["-"],
}
# A requeue is excused what others do to these while it waits in the queue.
LOOKS = {"list": ["reads/*"]} | {verb: INPUTS + FREE_NAMES for verb in ["test", "measure", "claim", "remove"]}
# A job does not go back past these.
CHILDREN = {"child-reads": INPUTS + FREE_NAMES, "child-writes": ["packed", "today/packed"]}
SOURCES = ["{} </dev/null", "{} <given", "(cat given || :) | {}", "{{ read -r _; {}; }} <given"]
SINKS = ["{} >out", "{} >/dev/null", "{} | cat >out"]


@dataclass(frozen=True)
class Setting:
    source: str
    sink: str
    umask: str = "022"

    def line(self, command: str) -> str:
        return f"set -o pipefail; umask {self.umask}; {self.sink.format(self.source.format(command))}"


@dataclass(frozen=True)
class Draw:
    steps: list[str]
    stop: str
    way: str
    settings: tuple[Setting, Setting]
    change: str
    name: str


def draw(seed: int) -> Draw:
    dice = random.Random(seed)
    way = dice.choice(["command", "command", "binary", "requeue"])
    stop = dice.choice(["stop", "stop", "kill", "early-kill"])

    def part(kinds: dict[str, list[str]], most: int) -> list[str]:
        verbs = dice.choices(sorted(kinds), k=dice.randint(most // 2, most))
        return [word for verb in verbs for word in (verb, dice.choice(kinds[verb]))]

    own = STEPS if way == "requeue" else STEPS | LOOKS
    first = part(own if stop == "early-kill" else own | CHILDREN, 6)
    early = [*first, "await", "../first", *part(own, 3), "await", "../second"]
    steps = early + part(own | CHILDREN, 4)
    before = Setting(dice.choice(SOURCES), dice.choice(SINKS))
    changes = {
        "nothing": ["-"],
        "setting": ["-"],
        "edit": [*INPUTS, "given"],
        "deliver": INPUTS,
        "restage": INPUTS,
        "delete": [*INPUTS, *OUTPUTS, "log", "packed"],
        "relink": ["today"],
    } | ({} if way == "requeue" else {"add": FREE_NAMES})
    change = dice.choice(sorted(changes))
    name = dice.choice(changes[change] + 3 * [it for it in changes[change] if it in early])
    others = [replace(before, source=dice.choice(SOURCES)), replace(before, sink=dice.choice(SINKS))]
    after = dice.choice([*others, replace(before, umask="077")]) if change == "setting" else before
    return Draw(steps, stop, way, (before, after), change, name)


def furnish(place: Path) -> None:
    for name in ["a", "b", "given", "reads/c", "monday/d", "tuesday/d"]:
        (place / name).parent.mkdir(parents=True, exist_ok=True)
        (place / name).write_text(f"header\n{name}\n")
    (place / "today").symlink_to("monday")


def apply(change: str, file: Path) -> None:
    spare = file.with_name("spare")
    if change in ("edit", "add"):
        file.write_text("header\nother data\n")
    elif change == "deliver" or change == "restage" and file.exists():
        spare.write_bytes(file.read_bytes() if change == "restage" else b"new data\n")
        spare.rename(file)
    elif change == "delete":
        file.unlink(missing_ok=True)
    elif change == "relink":
        spare.symlink_to("tuesday")
        spare.rename(file)
