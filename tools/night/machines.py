"""Machines and disks that can fail. They are made inside the namespaces that campaign.py gives each scenario."""

from __future__ import annotations

import fcntl
import os
import signal
import struct
import subprocess as sp
import threading
import time
import uuid
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path

BEGAN = time.monotonic()
# Scenarios that run at once must not all crowd the same cores.
FIRST_CORE = uuid.uuid4().int
SHARED = Path("/tmp/shared")


def now() -> float:
    return time.monotonic() - BEGAN


def say(text: str) -> None:
    print(f"[{now():6.1f}] {text}\n", end="", flush=True)


def sh(*words: object, given: str | None = None, descriptors: Sequence[int] = ()) -> str:
    return sp.run([str(it) for it in words], check=True, text=True, input=given, stdout=sp.PIPE, pass_fds=descriptors).stdout


def background(work: Callable[[], object]) -> None:
    threading.Thread(target=work, daemon=True).start()


def start(*words: object) -> sp.Popen[bytes]:
    process = sp.Popen([str(it) for it in words], stdin=sp.DEVNULL, stdout=sp.DEVNULL, stderr=open("/tmp/services.log", "ab"))
    background(process.wait)
    return process


def soon(condition: Callable[[], object], what: str) -> None:
    end = now() + 60
    while not condition():
        assert now() < end, f"{what} did not start: {Path('/tmp/services.log').read_text()[-500:]}"
        time.sleep(0.02)


def serve_slowly(image: str, door: str, rate_file: Path) -> None:
    """Shows `image` at `door` through FUSE, at as many bytes a second as `rate_file` says. It runs in a process of its own."""
    fuse, data = os.open("/dev/fuse", os.O_RDWR), os.open(image, os.O_RDWR)
    Path(door).touch()
    options = f"fd={fuse},rootmode=100600,user_id=0,group_id=0"
    sh("mount", "-i", "--no-canonicalize", "-t", "fuse", "-o", options, "slow", door, descriptors=[fuse])
    if os.fork():
        return os.close(fuse)
    attributes = struct.pack("QII6Q10I", 3600, 0, 0, 1, os.fstat(data).st_size, *[0] * 7, 0o100600, 1, 0, 0, 0, 4096, 0)
    getattr_, open_, read, write, init, done, unanswered = 3, 14, 15, 16, 26, (18, 20, 25), (2, 36, 42)
    replies = {init: struct.pack("4IHHI", 7, 22, 1 << 17, 1 << 5, 16, 12, 1 << 17), getattr_: attributes, open_: struct.pack("QII", 0, 1, 0)}
    while True:
        request = os.read(fuse, 1 << 21)
        _, operation, unique = struct.unpack_from("IIQ", request)
        reply = b"" if operation in done else replies.get(operation)
        if operation in (read, write):
            _, offset, size = struct.unpack_from("QQI", request, 40)
            if rate := float(rate_file.read_text() or 0):
                time.sleep(size / rate)
            reply = os.pread(data, size, offset) if operation == read else struct.pack("II", os.pwrite(data, request[80:], offset), 0)
        if operation not in unanswered:
            os.write(fuse, struct.pack("IiQ", 16 + len(reply or b""), -38 * (reply is None), unique) + (reply or b""))


class Disk:
    """An ext4 in a file."""

    frozen: list[Disk] = []

    def __init__(self, path: Path, can_be_slow: bool = False) -> None:
        self.path, image, self.rate_file = path, f"{path}.img", Path(f"{path}.rate")
        path.mkdir()
        sh("truncate", "-s", "8G", image)
        sh("mkfs.ext4", "-q", "-m0", "-J", "size=8", "-N", "20000", "-E", "lazy_itable_init=1,lazy_journal_init=1", image)
        if can_be_slow:
            self.limit(0)
            serve_slowly(image, image := f"{path}.door", self.rate_file)
        sh("mount", "-o", "loop,noinit_itable" + ",discard" * (not can_be_slow), image, path)

    def limit(self, bytes_a_second: int) -> None:
        self.rate_file.write_text(str(bytes_a_second))

    def ioctl(self, request: int, value: int = 0) -> None:
        descriptor = os.open(self.path, os.O_RDONLY)
        fcntl.ioctl(descriptor, request, struct.pack("I", value))
        os.close(descriptor)

    def freeze(self) -> None:
        Disk.frozen.append(self)
        self.ioctl(0xC0045877)  # FIFREEZE

    def thaw(self) -> None:
        Disk.frozen.remove(self)
        self.ioctl(0xC0045878)  # FITHAW

    def die(self) -> None:
        self.ioctl(0x8004587D, 2)  # EXT4_IOC_SHUTDOWN: everything gives EIO from now on.


class Machine:
    """A network namespace behind a router, with one core, and a boot id and a /var/tmp of its own."""

    def __init__(self, number: int, disk: Disk) -> None:
        self.number, self.disk, self.ip, self.is_cut, self.is_on = number, disk, f"10.93.{number}.2", False, True
        self.folder, self.boot_id = disk.path / f"m{number}", Path(f"/tmp/boot{number}")
        self.service: tuple[list[object], int] | None = None  # What it starts when it boots, and that one's port.
        self.folder.mkdir()
        self.boot_id.write_text(f"{uuid.uuid4()}\n")
        script = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && mount --bind "$1" /var/tmp && echo && exec sleep infinity'
        holder = sp.Popen(["unshare", "-nm", "sh", "-c", script, self.boot_id, self.folder], stdout=sp.PIPE)
        assert holder.stdout and holder.stdout.readline()
        self.holder, self.enter = holder.pid, ["nsenter", "-t", str(holder.pid), "-n", "-m", "env", "-C", str(SHARED)]
        link, router = f"v{number}", f"10.93.{number}.1"
        sh("ip", "-batch", "-", given=f"link add {link} type veth peer name e0 netns {holder.pid}\naddr add {router}/24 dev {link}\nlink set {link} up\n")
        sh(*self.enter, "ip", "-batch", "-", given=f"link set lo up\naddr add {self.ip}/24 dev e0\nlink set e0 up\nroute add default via {router}\n")

    def pids(self) -> list[int]:
        def network(pid: object) -> str | None:
            with suppress(OSError):
                return os.readlink(f"/proc/{pid}/ns/net")
            return None

        return [int(it) for it in os.listdir("/proc") if it.isdigit() and int(it) != self.holder and network(it) == network(self.holder)]

    def send(self, number: signal.Signals, pids: Sequence[int] | None = None) -> None:
        for pid in self.pids() if pids is None else pids:
            with suppress(ProcessLookupError):
                os.kill(pid, number)

    def cut(self, is_cut: bool = True) -> None:
        if is_cut != self.is_cut:
            verb = "add" if is_cut else "del"
            sh("ip", "-batch", "-", given="".join(f"rule {verb} {way} {self.ip} pref 100 blackhole\n" for way in ("from", "to")))
        self.is_cut = is_cut

    def limit(self, rate: str) -> None:
        for where, device in ([], f"v{self.number}"), (self.enter, "e0"):
            sh(*where, "tc", "qdisc", "replace", "dev", device, "root", "tbf", "rate", rate, "burst", "128k", "latency", "50ms")

    def lose(self, percent: int) -> None:
        rules = "".join(f"add rule ip night loss ip {way} {self.ip} numgen random mod 100 < {percent} drop\n" for way in ("saddr", "daddr"))
        sh("nft", "-f", "-", given="add table ip night\nadd chain ip night loss { type filter hook forward priority 0; }\nflush table ip night\n" + rules * bool(percent))

    def reset_connections(self) -> None:
        assert sh(*self.enter, "ss", "-HK", "-t", "state", "established"), "this kernel has no way to reset a connection"

    def power_off(self) -> None:
        self.is_on = False
        self.cut()
        self.send(signal.SIGSTOP)
        self.send(signal.SIGKILL)

    def boot(self) -> None:
        self.boot_id.write_text(f"{uuid.uuid4()}\n")
        # A kernel that has restarted does not finish closing the connections of the last.
        sp.run([*self.enter, "ss", "-K", "-t"], capture_output=True)
        if self.service:
            (command, port), cores = self.service, sorted(os.sched_getaffinity(0))
            start(*self.enter, "taskset", "-c", cores[(FIRST_CORE + self.number) % len(cores)], *command)
            soon(lambda: f":{port:04X} 00000000:0000 0A" in Path(f"/proc/{self.holder}/net/tcp").read_text(), str(command[0]))
        self.cut(False)
        self.is_on = True
