# What other people's programs found

**Problem.** The runtime passed all our own guests, which test what we thought of. We then ran 412
cases that we did not write, and some thirty everyday commands. The counts, and the reason for each
failure, are in [the results](../../docs/third-party.md). The machine was heavily shared throughout.

## Wrong behaviour, now fixed

None of it was in coherence, futexes or migration. All of it was in the imitation of Linux, and the
everyday commands found as much as the test suites did.

| Found by | What was wrong | Now | Guarded by |
|---|---|---|---|
| `tst-flock2` | A forked child was granted a record lock that its parent held: to the kernel both are the launcher | Refused by name | `refused` |
| `bash -c` | `getpeername` gave `ENOSYS`. bash reads that as "started over the network", and ran `.bashrc` | `ENOTSOCK`, as on Linux | `everyday_programs_are_quiet` |
| `bash`, a `python3` wrapper script | A child could not fork, so `$(a \| b)` failed | [Forks nest](../linux/fork-without-forking.md) | `fork_nested` |
| `tst-setgetname` | `/proc` gave every thread the program's name, and naming another thread was refused | Names live at the origin | `thread_attributes` |

So a refusal is not always safe: **the error number is part of the answer.** `ENOSYS` for an unknown
call looked like the honest default, and it changed what bash did.

For the record lock, the other choice (only reasoned about) was a table of locks at the origin. But a
child keeps its locks across `execve`, and we cannot hand one to a real process, so it would
still have been wrong in the one case where a child has a use for them.

## Noise

A warning that appears on a healthy run teaches people to ignore warnings. These probes now fail
in silence, since their callers do without: access lists (`cp -a`, `mv`, `sed -i`, `install`), `malloc`
growing an inherited arena in a forked child, `capget` (Node) and `/proc/self/coredump_filter` (Java).
Python's `asyncio` still draws one for `getsockname`, and `timeout` one for `setpgid`.

## Slow or stuck?

The first run, with limits of 30 and 40 s, had many time-outs that looked like hangs. A pass on one
node would not have cleared them, since a lost wake-up needs two. So each was given longer, or watched:
thread ids count up, and `tessellate status` shows them. All were moving.

Our wrong guess was livelock, when even `python3 -c pass` did not end in 40 s under a move every 2 ms.
It ends in 356 s. Each stay buys about nine faults (157,876 requests in 17,722 moves), and a moved
thread brings no pages with it. Sending its recent pages along is the obvious remedy; it is untried.
The mode was left as it is, and the zero stands in the table.

Two Python tests failed outright when spread, which is what a stale read or a lost wake-up would look
like. Timestamps cleared one, and the other was made to fail on plain Linux.

## Passes that prove nothing

glibc's priority-inheritance tests return success when the feature is missing: 18 "passed". The report
now lists every pass during which the runtime warned.

## Left open

A program that shares a mapped file with a real child gets no coherence and no warning (`tst-cancel7`).
Warning at every `execve` while such a mapping exists would hit any program that maps its output and
calls `gzip`.
