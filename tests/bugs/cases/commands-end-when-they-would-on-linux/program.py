"""Starts commands, reads a byte of each, waits for the file that it is given, and says how each ends."""

import os
import sys
import threading
import time
from subprocess import PIPE, Popen
from typing import IO

Command = Popen[bytes]
LINGER = "perl -e 'select undef, undef, undef, 0.05 until -e q(leave)'"


def output(command: Command) -> IO[bytes]:
    assert command.stdout
    return command.stdout


def start(text: str, source: Command | None = None) -> Command:
    command = Popen(text, shell=True, stdin=source and source.stdout, stdout=PIPE, bufsize=0)
    output(command).read(1)
    return command


def pipeline(first: str, keeps_pipe: bool = False) -> tuple[Command, Command]:
    source = Popen(first.split(), stdout=PIPE)
    last = start("exec cat - reads", source)
    if not keeps_pipe:
        output(source).close()
    return source, last


def ends_unread(command: Command, last: Command) -> bool:
    """Whether another thread's blocking wait returns before the output is read."""
    waiter = threading.Thread(target=command.wait)
    waiter.start()
    output(last).read(4096)
    waiter.join(0.3)
    is_early = not waiter.is_alive()
    output(last).read()
    waiter.join()
    return is_early


def say(*words: object) -> None:
    print(*words, flush=True)
    print(*words, file=sys.stderr)


TEXTS = ["zgrep 1 reads.gz", "cat reads & wait", "cat reads | cat; exit 3", "timeout 999 cat reads"]
TEXTS.append("exec bash -c 'gzip -dc reads.gz > >(cat)'")
waiting = [start(it) for it in TEXTS]
background = start(f"cat reads & echo $! >writer; ({LINGER}) >/dev/null")
behind = start(f"gzip -dc reads.gz | cat & ({LINGER}) >/dev/null")
TIDY = ["exec sort --parallel=1 -S 1M -T . reads", "exec xz -dc reads.xz", "gzip -dc reads.gz | sort"]
closed, ended = [start(it) for it in TIDY], [start(it) for it in TIDY[:2]]
read, short, passed = pipeline("gzip -dc reads.gz"), pipeline("seq 9"), pipeline("seq 50000")
cut, kept = pipeline("xz -dc reads.xz"), pipeline("gzip -dc reads.gz", keeps_pipe=True)
killed = pipeline("gzip -dc reads.gz")
while not os.path.exists("writer"):
    time.sleep(0.02)
os.write(2, b"waiting\n")
while not os.path.exists(sys.argv[1]):
    time.sleep(0.02)

threading.Thread(target=threading.Event().wait, daemon=True).start()
for text, command in zip(TEXTS, waiting, strict=True):
    say(text, ends_unread(command, command), command.returncode)
for command in background, behind:
    say("background", command.wait(), len(output(command).read()))
for command in closed:
    output(command).close()
    say("closed", command.wait())
for command in ended:
    command.terminate()
    say("ended", command.wait())
say("read", ends_unread(*read), read[0].returncode, read[1].wait())
say("short", short[0].wait(), len(output(short[1]).read()), short[1].wait())
for _ in range(250):
    output(passed[1]).read(4096)
for name, (source, last) in {"passed": passed, "cut": cut}.items():
    output(last).close()
    say(name, source.wait(), last.wait())
output(kept[1]).close()
say("kept", kept[1].wait(), kept[0].poll())
kept[0].kill()
say("kept", kept[0].wait())
killed[1].kill()
say("killed", killed[1].wait(), killed[0].wait())
