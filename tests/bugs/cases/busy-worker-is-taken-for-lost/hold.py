"""hold.py PID SECONDS: holds all of a worker's threads still, but those that keep time and make connections."""

import ctypes
import os
import sys
import time
from pathlib import Path

DETACH, SEIZE, INTERRUPT, ALL_CHILDREN = 17, 0x4206, 0x4207, 0x40000000
# poll, futex, epoll_wait, ppoll, epoll_pwait, epoll_pwait2, rt_sigtimedwait, clock_nanosleep, restart_syscall
WAITS = {"7", "202", "232", "271", "281", "441", "128", "230", "219"}
libc = ctypes.CDLL(None)


def is_waiting(task: Path) -> bool:
    return (task / "syscall").read_text().split()[0] in WAITS


def hold(task: Path) -> bool:
    """Only while it is waiting, so that it has no lock which the others need."""
    for _ in range(500):
        if libc.ptrace(SEIZE, int(task.name), 0, 0) or libc.ptrace(INTERRUPT, int(task.name), 0, 0):
            return not task.exists()
        _, status = os.waitpid(int(task.name), ALL_CHILDREN)
        if not os.WIFSTOPPED(status) or status >> 16 and is_waiting(task):
            return True
        libc.ptrace(DETACH, int(task.name), 0, 0 if status >> 16 else os.WSTOPSIG(status))
        time.sleep(0.01)
    return False


for thread in Path(f"/proc/{sys.argv[1]}/task").iterdir():
    name = (thread / "comm").read_text()
    if not name.startswith(("net-", "heartbeat")) and not hold(thread):
        sys.exit(f"{name.strip()} is never idle: {(thread / 'syscall').read_text()}")
time.sleep(int(sys.argv[2]))
