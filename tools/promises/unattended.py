"""`check --unattended`: machines come back, but nobody gives the job a command after `run`. Only `status` is asked."""

from __future__ import annotations

import json
import os
import subprocess as sp
import threading
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM, Signals
from typing import Any

# Longer than any limit of the judge's.
PATIENCE_S = 200
# Failures of one node that are closer together count as one.
INCIDENT_S = 12


class Deputy:
    """A launcher that a node has started. It stands in for a child process of ours."""

    def __init__(self, who: int, machine: Any) -> None:
        self.who, self.machine, self.pid, self.said = who, machine, 0, ""
        self.returncode: int | None = None
        self.waiter = threading.Thread()

    def poll(self) -> int | None:
        return self.returncode


def signal_each(pids: list[int], *numbers: Signals) -> None:
    for number in numbers:
        for pid in pids:
            with suppress(ProcessLookupError):
                os.kill(pid, number)


def pids_on(machine: Any) -> list[int]:
    def network(pid: int) -> str | None:
        with suppress(OSError):
            return os.readlink(f"/proc/{pid}/ns/net")
        return None

    others = (int(it) for it in os.listdir("/proc") if it.isdigit() and int(it) != machine.holder.pid)
    return [pid for pid in others if network(pid) == network(machine.holder.pid)]


class Unattended:
    """Takes the place of the recorder's operator, and adds the faults that only waiting gets over. It is a part of a Trial."""

    def run(self: Any) -> None:
        self.failures = Counter[Any]()
        for node in self.nodes:
            node.kill = self.kill_service
        if self.mode == "ssh":
            # As with a real ssh, the daemon is no child of the launcher's, and a machine that is off does not answer.
            ssh, refusal = self.folder / "ssh", f'[ -e {self.folder}/off-$host ] && echo "No route to host" >&2 && exit 255\n'
            ssh.write_text(ssh.read_text().replace('exec "$@"', refusal + '"$@"; exit'))
            for node in self.nodes:
                node.use_own_disk(self.folder)
        super().run()  # type: ignore[misc]

    def command(self, *words: object) -> None:
        raise AssertionError(f"nobody is there to give the command {words}")

    def follow_advice(self: Any) -> None:
        self.give_up("lost", self.launcher.said)

    def strike(self: Any, kind: str) -> None:
        """A node's third failure would keep it out for minutes, so a trial ends its faults before that."""
        if max(self.failures.values(), default=0) >= 2:
            kind = "short-pause"
        super().strike(kind)  # type: ignore[misc]
        self.failures.update([] if kind.startswith(("short", "drop", "warning")) else [self.node])

    def time_until(self: Any, event: str, condition: Callable[[Any], object], **fields: object) -> None:
        """Notes how long it takes until a running job's status meets the condition."""
        began = time.monotonic()
        while not ((state := self.fresh_state()) and state["state"] == "running" and condition(state)):
            if not self.alive():
                self.ensure()
            if time.monotonic() - began > PATIENCE_S:
                break
        self.log(event, seconds=round(time.monotonic() - began, 1), **fields)

    def rejoin(self: Any) -> None:
        if len((self.fresh_state() and self.ensure() or self.ensure())["nodes"]) < self.size:
            self.time_until("whole", lambda state: len(state["nodes"]) >= self.size)

    def confirm(self: Any) -> None:
        """The first commit may have been cut before we began to wait, but a second was not."""
        before, began, count = self.fresh_state() and self.ensure() or self.ensure(), self.now(), 1 if self.plan["default"] else 2
        self.time_until("committed", lambda it: it["checkpoints_committed"] >= before["checkpoints_committed"] + count, began=began, count=count)

    # Faults.

    def stay_away(self: Any, low: float, high: float) -> None:
        """For a fault that the job can only wait out."""
        self.log("struck")
        self.nap(low, high)
        self.log("waiting", stall=(self.fresh_state() or {}).get("stall"))
        self.log("released")

    def switch_off(self: Any, machines: list[Any]) -> None:
        self.cut_off(machines)
        for machine in machines:
            (self.folder / f"off-{machine.ip}").touch()
            signal_each(pids_on(machine), SIGSTOP, SIGKILL)

    def switch_on(self: Any, machines: list[Any]) -> None:
        for machine in machines:
            # A kernel that has restarted does not finish closing the connections of the last.
            sp.run(["nsenter", "-t", str(machine.holder.pid), "-n", "ss", "-K", "-t"], capture_output=True)
            machine.reboot()
            (self.folder / f"off-{machine.ip}").unlink()
        self.mend()

    def far_members(self: Any) -> list[Any]:
        return [it for it in self.members(self.before) if it is not self.front]

    def aim_far(self: Any) -> None:
        if self.node is self.front:
            self.node = self.random.choice(self.others)
            self.pids = self.before["nodes"][self.members(self.before).index(self.node)]["pids"]

    def outage(self: Any) -> None:
        self.cut_off(self.nodes, from_services=False)
        self.stay_away(70, 110)
        self.mend()
        self.failures.update(self.others)

    def reboot(self: Any, meanwhile: Callable[[], object] = lambda: None) -> None:
        self.aim_far()
        self.switch_off([self.node])
        self.hold()
        meanwhile()
        self.switch_on([self.node])

    def reboot_with_empty_disk(self: Any) -> None:
        self.reboot(lambda: sp.run(["find", self.node.store, "-mindepth", "1", "-delete"]))

    def reboot_most(self: Any) -> None:
        machines = [it for it in self.nodes if it is not self.front]
        self.switch_off(machines)
        self.stay_away(50, 80)
        self.switch_on(machines)
        self.failures.update(self.others)

    def reboots_in_turn(self: Any) -> None:
        for self.node in self.far_members():
            self.before = self.ensure()
            self.reboot()
            self.ensure(steps=2)
        self.failures.update(it for it in self.nodes if it is not self.node)

    def warning(self: Any) -> None:
        self.aim_far()
        signal_each(self.pids[:1], SIGTERM)
        self.nap(20, 30)
        self.switch_off([self.node])
        self.nap(1, 12)
        self.switch_on([self.node])

    def kill_service(self: Any, pids: list[int]) -> None:
        """A node's service may include the launcher, which another node must then replace."""
        if self.launcher.pid not in pids:
            return signal_each(pids, SIGKILL)
        self.log("standby-killed")
        self.lose_launcher(lambda: signal_each(pids, SIGSTOP, SIGKILL))

    def launcher_lost(self: Any) -> None:
        if not self.before["checkpoints_committed"]:
            self.confirm()
        self.node = machine = self.launcher.machine
        self.lose_launcher(lambda: self.switch_off([machine]))
        self.time_until("took-over", lambda _: True)
        self.switch_on([machine])

    def standby_restart(self: Any) -> None:
        if not isinstance(self.launcher, Deputy):
            self.launcher_lost()
            self.start_nodes()
            self.rejoin()
        self.before, self.node = self.fresh_state() and self.ensure() or self.ensure(), self.front
        self.restart()

    def lose_launcher(self: Any, strike: Callable[[], object]) -> None:
        old, deputy = self.launcher, Deputy(len(self.launchers), self.front)
        log = self.job / "standby.log"
        start = log.stat().st_size if log.exists() else 0
        self.log("killed", who=old.who)
        strike()
        old.waiter.join()
        self.launchers.append(deputy)
        self.log("launch", who=deputy.who, role="deputy", args=["resume"])
        self.promote(deputy)
        deputy.waiter = threading.Thread(target=self.follow_deputy, args=(deputy, old.pid, start), daemon=True)
        deputy.waiter.start()

    def follow_deputy(self: Any, deputy: Deputy, old_pid: int, offset: int) -> None:
        log = self.job / "standby.log"
        while deputy.returncode is None:
            time.sleep(0.02)
            is_gone = deputy.pid and deputy.pid not in pids_on(deputy.machine)
            note = json.loads((self.job / "status.json").read_text())
            if not deputy.pid and note["launcher_pid"] != old_pid:
                self.front = deputy.machine = next((it for it in self.nodes if note["launcher_pid"] in pids_on(it)), self.front)
                deputy.pid = note["launcher_pid"]
            with suppress(FileNotFoundError), log.open("rb") as file:
                file.seek(offset)
                for line in file.read().split(b"\n")[:-1]:
                    offset += len(line) + 1
                    self.log("stderr", who=deputy.who, line=line.decode(errors="replace"))
                    self.note_line(line.decode(errors="replace"), deputy.who)
            if is_gone:
                status = -SIGKILL if note["exit_status"] is None else note["exit_status"]
                self.log("exit", who=deputy.who, status=status, said=deputy.said)
                deputy.returncode = status

    def keeps_failing(self: Any) -> None:
        """One node's worker is killed three times. The trial goes on without that node."""
        self.aim_far()
        for _ in range(3):
            time.sleep(INCIDENT_S)
            self.before = self.ensure()
            if self.node in (members := self.members(self.before)):
                signal_each(self.before["nodes"][members.index(self.node)]["pids"][1:], SIGKILL)
                self.again()
        state = self.ensure()
        self.log("failed-thrice", is_member=self.node in self.members(state))
        self.size = len(state["nodes"])
        self.failures[self.node] += 2
        if self.plan["default"]:
            self.time_until("adapted", lambda it: it["checkpoints_committed"] > state["checkpoints_committed"] + 1)

    def slow_worker(self: Any) -> None:
        """It runs for a tenth of the time, until it is replaced or a minute has passed."""
        end = time.monotonic() + 60
        while time.monotonic() < end and os.path.exists(f"/proc/{self.pids[1]}"):
            signal_each(self.pids[1:], SIGSTOP)
            time.sleep(0.09)
            signal_each(self.pids[1:], SIGCONT)
            time.sleep(0.01)
        # The job may decide just after that.
        time.sleep(15)
        if self.node not in self.members(self.fresh_state() and self.ensure(steps=2) or self.ensure(steps=2)):
            name = f"n{self.node.number}" if self.mode == "batch" else self.node.ip
            self.time_until("drained-slow", lambda state: len(state["nodes"]) >= self.size, name=name)
            self.failures[self.node] += 2
