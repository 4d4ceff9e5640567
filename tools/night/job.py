"""A job on such machines, and what can be seen of it from outside."""

from __future__ import annotations

import json
import os
import shlex
import subprocess as sp
import sys
from collections.abc import Callable
from pathlib import Path
from time import sleep
from typing import Any, NoReturn, TypeVar

from machines import SHARED, Disk, Machine, background, now, say, sh
from sites import BINARY, SITES

JOB, OUTPUT, STOP, LOG = SHARED / "job", SHARED / "out", Path("/tmp/control/stop"), Path("/tmp/log")
SETTINGS = dict(word.split("=", 1) for word in sys.argv if "=" in word)
Value = TypeVar("Value", int, str)


def setting(name: str, default: Value) -> Value:
    return type(default)(SETTINGS.get(name, default))


def leave(status: int, text: str) -> NoReturn:
    for disk in Disk.frozen[:]:
        disk.thaw()
    print(text, flush=True)
    os._exit(status)


def move_in(binary: str, programs: dict[str, Path]) -> None:
    """Hides the host's temporary folders. The binary and the `programs` are then in /tmp."""
    kept = {Path("/tmp", name): path.read_bytes() for name, path in {"tessellate": Path(binary), **programs}.items()}
    source = Path(__file__).with_name("lockstep.c").read_text()
    for place in "/tmp", "/var/tmp", "/run":
        sh("mount", "-t", "tmpfs", "-o", "size=8G,mode=755", "night", place)
    os.chdir("/tmp")
    os.environ.update(TMPDIR="/tmp", TESSELLATE_IGNORE=str(STOP), XDG_STATE_HOME=str(SHARED / "state"), PATH=os.environ["PATH"] + ":/usr/sbin")
    for path, content in kept.items():
        path.write_bytes(content)
        path.chmod(0o755)
    STOP.parent.mkdir()
    sh("cc", "-O1", "-pthread", "-xc", "-", "-o", "/tmp/lockstep", given=source)
    sh("ip", "link", "set", "lo", "up")
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")  # This is the scenario's own network namespace.


class Job:
    """The launcher has a machine of its own, except under Slurm. `odd_disk` is a node whose disk can be slow, stick or die."""

    def __init__(self, nodes: int = 4, odd_disk: int | None = None) -> None:
        self.mode, self.shared, disks = setting("mode", "standing"), Disk(SHARED), Disk(Path("/tmp/disks"))
        self.nodes = [Machine(it, Disk(Path("/tmp/odd"), can_be_slow=True) if it == odd_disk else disks) for it in range(setting("nodes", nodes))]
        self.front = self.nodes[0] if self.mode == "slurm" else Machine(100, disks)
        self.where = SITES[self.mode](self.nodes)
        self.steps: list[tuple[float, int]] = []
        self.said: list[str] = []
        background(lambda: self.follow(LOG))
        background(lambda: self.follow(JOB / "standby.log"))

    def start(self, options: str = "", threads: int = 0, heap: int = 16) -> Job:
        work = setting("work", "sleep")
        guest = ["/tmp/lockstep", STOP, setting("threads", threads) or 2 * len(self.nodes), setting("heap", heap), 2, work, setting("sync", "barrier")]
        # Sleeping threads would stay on one node.
        spread = ["--placement", "spread"] * (work == "sleep")
        self.run = ["run", *self.where, "--job-dir", JOB, *setting("options", options).split(), *spread, "--", *guest]
        self.launch(*self.run)
        assert self.wait(lambda: len(self.steps) > 10, 180), f"the job did not start: {self.said}"
        return self

    def launch(self, *words: object) -> None:
        self.former_launcher = self.note().get("launcher_pid")
        command = f"exec {shlex.join(map(str, [BINARY, *words]))} </dev/null >{OUTPUT} 2>>{LOG}"
        batch = ["sbatch", "--quiet", f"--nodes={len(self.nodes)}", "--no-kill", "--no-requeue", "--output=/tmp/slurm.out", "--wrap"]
        process = sp.Popen([*self.front.enter, *(batch if self.mode == "slurm" else ["sh", "-c"]), command], start_new_session=True)
        background(process.wait)

    def follow(self, path: Path) -> None:
        while not path.exists():
            sleep(0.05)
        text, log = "", path.open()
        while True:
            *lines, text = (text + log.read()).split("\n")
            for line in lines:
                if line.startswith("P "):
                    self.steps.append((now(), int(line.split()[1])))
                elif "room for the checkpoints" not in line:
                    self.said.append(line)
                    say(line[:400])
            sleep(0.05)

    def note(self) -> dict[str, Any]:
        """The status that the last launcher left."""
        return dict(json.loads((JOB / "status.json").read_text())) if (JOB / "status.json").exists() else {}

    def exit_status(self) -> int | None:
        note = self.note()
        return note.get("exit_status") if note.get("launcher_pid") != self.former_launcher else None

    def is_alive(self) -> bool:
        return self.exit_status() is None

    def wait(self, condition: Callable[[], object], seconds: float) -> bool:
        """Gives up early if the job ends."""
        end = now() + seconds
        while not (holds := bool(condition())) and now() < end and self.is_alive():
            sleep(0.25)
        return holds

    def run_for(self, seconds: float) -> None:
        self.wait(lambda: False, seconds)

    def step(self) -> int:
        return self.steps[-1][1]

    def rate(self, seconds: float) -> float:
        """Steps gained in each second, less those that are undone."""
        began, first = now(), self.step()
        self.run_for(seconds)
        return (self.step() - first) / max(seconds, now() - began)

    def goes_on(self, seconds: float) -> bool:
        sleep(1)
        count = len(self.steps)
        return self.wait(lambda: len(self.steps) > count + 5, seconds)

    def lose(self, node: Machine) -> bool:
        """Switches it off, and waits until the job has got over that."""
        node.power_off()
        return self.wait(lambda: node not in self.members(), 200) and self.goes_on(60)

    def becomes_whole(self, seconds: float) -> bool:
        return self.wait(lambda: len(self.members()) == len(self.nodes), seconds) and self.goes_on(60)

    def undone(self) -> int:
        """The steps that were made and then undone."""
        return len(self.steps) - self.step()

    def longest_stall(self, since: float) -> float:
        times = [since, *(at for at, _ in self.steps if at > since), now()]
        return max(later - earlier for earlier, later in zip(times, times[1:]))

    def command(self, verb: str, *words: object) -> bool:
        done = sp.run([BINARY, verb, JOB, *map(str, words)], stdout=sp.PIPE, stderr=sp.STDOUT, text=True, timeout=150)
        say(f"{verb}: {done.stdout.strip()}")
        return done.returncode == 0

    def status(self) -> Any:
        return json.loads(sh(BINARY, "status", JOB, "--json"))

    def members(self) -> dict[Machine, Any]:
        return {self.nodes[int(it["address"].split(".")[2])]: it for it in self.status()["nodes"]}

    def pids(self, node: Machine) -> list[int]:
        """Those of its daemon and its worker, if it is a member."""
        return list(self.members().get(node, {}).get("pids", []))

    def name(self, node: Machine) -> str:
        return f"n{node.number}" if self.mode == "slurm" else node.ip

    def commits(self) -> int:
        return int(self.status()["checkpoints_committed"])

    def checkpoint(self) -> None:
        assert self.command("checkpoint"), "no checkpoint could be taken before the fault"

    def verdict(self, is_good: object, text: str) -> NoReturn:
        """Lets the program end and check itself. A job that has halted, or gives a wrong answer, is never good."""
        for disk in Disk.frozen[:]:
            disk.thaw()
        STOP.touch()
        self.run_for(120)
        sleep(0.5)
        status = self.exit_status()
        is_right = status == 0 and OUTPUT.read_text() == "OK\n" and not any("WRONG" in it or "internal error" in it for it in self.said)
        ending = "the answer was right" if is_right else "it did not end" if status is None else f"status {status}: {self.said[-1:]}"
        leave(int(not (is_good and is_right)), f"{text}; {ending}")
