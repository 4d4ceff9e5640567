# Review of the fixes to streams

**Tried, and held.** Output that only a child wrote, before and after a checkpoint. A script's header and footer around a retry, with and without a checkpoint. A resume that empties a file which the
job had not written, and one with `/dev/null`. `>log 2>&1` across a stop. What is left for the shell in a pipe and in a file after a recovery, also with a child that reads. A socket as input. A retry in a pipeline whose
input was only handed to a child.

**Broke, and fixed.** Two were new: [`head`](../bugs/head-fails-output-that-fits-its-pipe.md) and [a pipe of packets](../bugs/pipe-of-packets-halts-the-job.md). The rest were older:
[an empty pipe](../bugs/rerun-keeps-the-end-of-an-empty-pipe.md), [a named pipe](../bugs/retry-reads-on-in-a-named-pipe.md), [a standby's log](../bugs/standby-takes-its-log-for-the-output.md),
[a terminal](../bugs/resume-ends-the-terminals-input.md) and [a dead reader's pipe](../bugs/bytes-left-in-a-dead-readers-pipe-are-lost.md).

**Still open.** `resume-ends-a-childs-terminal-input`, `rollback-cuts-others-lines-in-shared-output` and `kill-during-release-to-log-stops-requeue`. Each case's head says why.

**Left as it is.** A piped job that is resumed with `>/dev/null` sends the rest there, as asked. After `| head` has cut off a job that has a directory, the same command is refused until the job is removed.

**Changed tests.** No case's body had changed. The test of a signal to an adopted process now asks for a halt without its pipe and for the old status with one, which is stricter. The origin's rollback harness only
hands on the record of descriptors, as a launcher does. The fault recorder's new count cannot hide a fault, since the output is still compared.

## A second look, at the fixes above

**Tried, and held.** Packets of odd sizes in pipes of 4 KiB and 1 MiB, and as output. `2>&1 | head -1` with output that fits. A rerun with a file, a socket or `/dev/null` where the pipe had been empty.
A standby with `>>log 2>&1`, with and without a checkpoint, and with the job's own file. The fix for a named pipe was only read, and its case run.

**Broke, and fixed.** [The `/dev/null` that `nohup` really gives](../bugs/nohup-ends-the-terminals-input.md), and [a dead reader's pipe that others write to](../bugs/dead-readers-bytes-are-lost-among-others.md).
The fix for a dead reader also [emptied a shared named pipe](../bugs/stop-empties-a-shared-named-pipe.md).

**Still open.** `rerun-is-refused-after-head`. Users would expect it to run again, but that would discard the output of a finished program whose reader failed.

**Changed tests.** `tools/promises` has the same promises and limits as the list that it began with, and only adds workloads, faults and checks. Its new workloads take a share of a run's trials, and a seed draws other plans.

## The last fixes

**Broke, and open.** The halt at a terminal's stand-in misses a program that opens `/dev/stdin`: `resume-ends-a-reopened-terminals-input`. It is old, and no fix has been tried.

**Held.** A dead reader's pipe with another's line before or after the job's bytes, when the reader took none, some or all: the parts join, or `resume` asks for the count.

## Shared outputs, logs and terminals

**Broke, and fixed.** [A short release was found in another's line](../bugs/others-line-passes-for-a-release.md), which was new. With `2>&1`, [the warning of lines set aside was cut off](../bugs/set-aside-warning-goes-back-with-the-log.md).

**Held.** `>log 2>&1` is as it is natively, but for our messages, after a lost worker or launcher, with threads, children, `pwrite`, `ftruncate` and `fallocate`.
`make`, `cc`, `git`, Python and Perl run at the terminal's stand-in, and four kinds of reader halt. Reruns and resumes after `| head`.

**By reading.** Two jobs that write the very same bytes to one log cannot be told apart. After `| head`, the advice to run the same command now means to start afresh.

**Changed tests.** The four changed cases fail without their fixes. Three check more than before, and the fourth only has a log of its own.

## The copy of Slurm's log

**Broke, and fixed.** [A full disk left a gap in the log](../bugs/full-disk-leaves-a-gap-in-slurms-log.md), in two ways.

**Held.** A kill at a write or a sync of the copy. A failed write or sync of the copy leads to a refusal, or to a whole log.

**By reading.** A log that is deleted between two submissions is a new one, and gets only the rest. If a refilling fails within its first 256 bytes, the next leaves those before its own.
