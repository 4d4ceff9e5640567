"""Runs a command as a shell would on a terminal, and types Ctrl-Z twice."""

import os
import pty
import signal
import sys

shell, terminal = pty.fork()
if shell == 0:
    job = os.fork()
    if job == 0:
        os.setpgid(0, 0)
        signal.signal(signal.SIGTTOU, signal.SIG_IGN)
        os.tcsetpgrp(0, os.getpid())
        signal.signal(signal.SIGTTOU, signal.SIG_DFL)
        os.execv(sys.argv[1], sys.argv[1:])
    for _ in range(2):
        status = os.waitpid(job, os.WUNTRACED)[1]
        assert os.WIFSTOPPED(status) and os.WSTOPSIG(status) == signal.SIGTSTP
        os.killpg(job, signal.SIGCONT)
        os.write(1, b"again\n")
    os._exit(os.waitstatus_to_exitcode(os.waitpid(job, 0)[1]))

for cue, keys in [(b"up", b"\x1a"), (b"again", b"\x1a"), (b"again", b"\n")]:
    seen = b""
    while cue not in seen:
        seen += os.read(terminal, 1)
    os.write(terminal, keys)
sys.exit(os.waitstatus_to_exitcode(os.waitpid(shell, 0)[1]))
