# What the world outside a job sees

Six wrong answers had one root: to other processes the job is its launcher, and the launcher was neither hidden nor a faithful stand-in. Earlier fixes
each covered the traced, the common or the low-numbered part, and left a narrower case open. Each now has one rule, and the guesses are gone.

## `/proc/PID/fd`

A child that named `/proc/$PPID/fd/N` opened one of the launcher's files, such as the undo log.

| Option | Outcome |
|---|---|
| Fill the low numbers with blanks | It cost up to 1,024 descriptors, and left the high ones. Deleted |
| Halt if a command's arguments name a high one | It missed a name that the command made. Deleted; the warning stays |
| Have the tracer fail such a call (`Use::Trespass`) | Only for traced commands. To trace all made a `find` take 16 s for 1.2 s. Deleted |
| **The first thread does no work, and has a table of its own** | It holds for every child. `lsof` needs `-K`, and `strace` needs `-f` |

The first plan was to unshare at start-up. But `/dev/fd` is `/proc/self/fd`, which is the first thread's, so `--key <(...)` would have stopped working. To keep the inherited
descriptors in the first thread instead would hold their pipes open. So that thread shares the table until the first epoch. Both were reasoned, and not built.

Three things are a thread's and not a process's, and had to follow. Capabilities: `adopt` must drop a lent one in both threads. The signal mask: the kernel discards an
ignored signal unless the *first* thread blocks it. And any tool that reads `/proc/PID/fd` of a launcher, as a takeover does to find the earlier one. Nine cases did that, or ran `strace` without `-f`.

Descriptors 0 to 2 stay. They are what the program began with, and `--stats /dev/stderr` needs them.

## Signals that cannot be blocked

The launcher reads signals from a `signalfd`, so that it can know that none is still on its way when a child ends. Seven cannot be blocked without changing its own
faults, writes, alarms or terminal. They have one handler, which passes on what another process has sent.

A plain handler would bring the race back: `kill -XFSZ $PPID; exit` could be seen to end before its signal. And the first thread, which the kernel prefers, has no pipe to write to.
So the handler queues a real-time signal that carries the first one, and the launcher makes a round trip to the first thread before it empties the inbox. If two such signals
come at once, another thread may take the second, which can then be late but not lost.

`SIGCHLD` is blocked, and has no handler: the kernel gives its own to the parent thread, whose `poll` it would interrupt.

The round trip does not show: a shell that runs `/bin/true` 500 times took 2.15, 2.23 and 2.29 s, against 2.48, 2.14 and 2.31 s at 659e4096 (in turn, three cores of a busy host).

## Signals during an adoption

The process that keeps the original's pid forwarded five signals with `kill`. To forward all would have repeated any that the snapshot held, since those are still in its queue.
Now the launcher empties that queue at the hand-over, and takes the difference. The same carrier keeps each sender and value.

To leave the late ones to the proxy was simpler, but the job might then run, or end, before a signal that was sent long before. A signal for one thread has no way through the launcher, and our own `SIGSTOP` and
`SIGCONT` wipe out those of the opposite kind. For those the adoption fails, and the program takes them natively.

## Signals to outsiders

They are logged as traffic, so `--reset-connections` is the user's word for both. A record of their own would have needed another option for the same decision.

## Semaphore keys

A job's sets must be its own, to go back with a checkpoint. So a key is reserved on the machine, and a key that is taken halts the job.

The plan was a set with mode 0. But a launcher that is killed leaves that behind, and its own resume could not tell it from a live one. So the set is readable, has a mode bit as its mark,
and is raised with `SEM_UNDO`: a zero means that its holder has gone. A helper that removes it would die with the launcher's cgroup, and would race the script's next line.

## A finished job's output

`resume DIR >other` could fill the new file from the copy. But the copy is not always there, so that would be right only sometimes. It gives 125, and names the real file.

## A command that ran ahead

The job used to halt if such a command had changed a file and its pipe was then closed unread. That came after the act, saw only traced commands, and excused `sort` by its name.
Natively the same file is made with a larger pipe, which the case now checks. The halt is deleted, and the documents state the limit.
