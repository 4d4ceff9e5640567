# Fork without forking

## The problem

SOAPdenovo2 calls `popen("gzip -dc ...")` even on plain input, and `system`, `posix_spawn` and
fork-then-exec are common in batch programs. A worker cannot fork: it holds only some of the pages,
and its child would lose userfaultfd and read the rest as zeroes, with no error.

Yet a child runs the program's own code before `execve`: it moves descriptors, resets signals and
reports errors through memory or a pipe.

## Options

Only the last was built. The others were reasoned about.

1. **Intercept `popen` and `system` in the C library.** It misses static binaries and hand-written
   fork-then-exec.
2. **A second distributed address space, copy-on-write.** The only complete answer. It doubles the
   directory's states, for children that nearly always live a few hundred instructions.
3. **Copy the address space into a real process.** 240 GB, to run `gzip`.
4. **The calling thread plays the child.** That is what `vfork` means already. The origin gives the
   child its own descriptors and signal actions. At `execve` it starts a real process on the
   launching machine, and the parent's registers come back. For `fork`, the other threads also stop,
   and the child's stores are logged and undone.

## Details that had to be decided

**Mappings.** A forked child may call `malloc`. The first plan was to undo its mapping changes, but
an unmapped page's content is gone, and a protection put back after the other threads resume could
race with one of them growing the same arena. So the child may change only what it mapped itself.
On the rest, `munmap` does nothing, `brk` does not move, and `mprotect` and `mremap` fail; glibc and
musl then fall back to fresh mappings. The `fork_heap` guest checks both.

**The child's id.** It needs one before a real process exists. But the parent hears only after
`execve`, so it is given the real pid, which matches what the child's program will say. Only if the
child has already called `getpid` does it keep the made-up one, which `kill` and `wait` translate.
([Later](unlike-linux-in-silence.md), every child was given a real pid from the start.)

**A child that waits for its parent** can never go on. It may wait on a pipe, a futex, a signal, a
file or a spin on shared memory, so we do not try to recognise the wait: after 20 seconds as a
stand-in, the job halts and says why. That also halts a child that is merely slow. A child that
read a pipe from its parent gave status 125 and the message; `dash` and `bash` ran short pipelines,
command substitutions and background jobs correctly.
([Later](a-child-beside-its-parent.md), such a child was given memory of its own.)

**Grandchildren** were refused at first, on the guess that a child only rearranges descriptors. But
`$(a | b)` and `$(cd "$(dirname "$0")"; pwd)` both fork from a child, and wrapper scripts are full of
them; bash printed an error and went on with an empty string. The scheme turned out to nest. The undo
log has a level for each generation, and a first store is recorded in every level that lacks the
page. Recording it only in the youngest would let the grandchild's restore look like the child's
first store, and save the grandchild's bytes as the parent's. The `fork_nested` guest checks this.

## What it costs

Milliseconds to start `/bin/true` and wait for it, from a program with one thread: the range of
three runs of 50. Four local nodes on a shared machine (load average 34 on 32 cores).

| How | Native | Tessellate |
|---|--:|--:|
| `vfork` | 0.7-0.9 | 2.1-2.7 |
| `fork` | 0.7-1.1 | 2.8-2.9 |
| `posix_spawn` | 0.7-0.9 | 12.7-15.0 |

We expected `fork` to be the slow one. It is `posix_spawn`: glibc 2.36's child reads and resets the
action of every signal, 122 round trips by `strace`. A child's actions are its own, so they could travel
with the thread. That is not done: it would matter only to a program that starts thousands of children.

## A failure that was not ours

Under constant migration the `spawn` guest, built with musl 1.2.3, sometimes got a null stream from
`popen`, with `EBADF`: 23 runs of 100. It looked like a descriptor lost by the stand-in. But the same
binary failed in the same way on plain Linux, in 50 runs of 600. musl's `pclose` closes its
descriptor before it unlists the stream, and another thread's `popen` that gets the number tells its
child to close it. With musl the guest now makes those two calls one at a time; with glibc it does not.
