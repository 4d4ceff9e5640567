# Adopting a running process

## The problem

A job that has run natively for three days should be able to move to the cluster without starting again. A checkpoint already holds all that a job is, so the task
is to make one from a process that we did not start, and never to lose that process if we fail.

## Addresses were the hard part

Every worker reserves the lower half of user space for the program, and lives in the upper half, where Linux has put it. But Linux put the native process in the upper half too, and its pointers cannot be changed.

| Design | Verdict |
|---|---|
| Give the program all addresses but a fixed gap, and have each worker load a second copy of itself there | It works on any machine, but the worker would have to repeat the kernel's loader, and move its own stack, heap, vDSO and rseq area. Not built |
| Steer the worker into the gap with a huge stack limit | That moves its libraries, but not its stack or its heap. Not built |
| **Reserve only the spans that the process has, and start the worker again if it is in the way** | Chosen. Linux places it at random each time, so a few tries are enough |

The process's mappings merge into about three spans: program and heap, libraries and large blocks, and the stack. Nothing new is ever put there, and node 0 answers for them. The price is that
adoption is refused if addresses are not randomised on either side. It should also fail for a process of about a terabyte, which fills the range in which Linux puts libraries; that has not been tried.

I expected trouble from code that assumed low addresses, and searched for it first. I missed one place: the distance from a split page to its shadow had never been negative.
The test that splits an adopted process's pages at random found that at once, and so did the stand-in.

## The original must survive a failure

The order is: stop the threads, check, copy the memory to two stores, **have the workers load it**, save the open files, and only then commit. So a node with the wrong CPU or too
little memory shows while the process is still there. Threads are stopped with `ptrace`, which the kernel undoes if we die. Just before the commit the process is sent `SIGSTOP` as well, so that
there is no moment at which our death leaves both a running process and a checkpoint that could be resumed.

One hole is left. Signal handlers, alternate stacks and the word that `pthread_join` waits on cannot be read from outside, so each thread is made to ask the kernel for them, and has its registers put
back. If we get `SIGKILL` during such a call, the thread goes on with the wrong registers. Other signals are blocked meanwhile. A frame on the thread's stack that restored it through `sigreturn` would close the hole.

**Killing the original would have been a wrong answer.** A script that runs `assembler; polisher` would go on to polish half an assembly. So the process is made to execute a tiny proxy, which frees its memory,
keeps its id, and exits with the job's status.

## What had to be patched in the copy

- **The vDSO.** glibc has already noted where the kernel's clock functions are, and they read a page that only that kernel updates. Each now begins with a jump to ours. A thread that is stopped inside one is let run for 50 us, as often as it
  takes. I first meant to single-step it out, but a trap while `SIGTRAP` is blocked resets the program's handler for that signal.
- **rseq.** glibc has registered an area for each thread, in which the kernel writes the CPU's number. If that still looks valid, `pthread_create` insists on registering the next thread, and aborts when we decline. So it is marked as unregistered.
  A program that really uses restartable sequences is refused.
- **Nothing for thread ids.** Mutexes and glibc's records hold them, so the threads simply keep theirs. Our own ids start above any that Linux gives.
- **Waits.** A thread in a system call is wound back to its `syscall` instruction, as for a migration. If the kernel had already restarted that call once, it no longer says which it was, so we read the number from the
  instruction before, and refuse if it is not there. An earlier attempt of ours that failed is one cause of that.
- **Pending signals** were at first a reason to refuse. A test whose program has a 20 ms alarm was then refused now and again, and a single alarm could have gone off unseen between the check and the reading of its timer.
  They are now copied, and read again until they agree with the timer.

Descriptors are taken with `pidfd_getfd`, so they are the very same open files, with their offsets, `flock`s and connections. Those that lead outside the job are treated as `tessellate run` treats its own standard streams.

## Figures

Each program was started natively, adopted onto four local nodes a few seconds into its run, and had a worker killed one to three seconds later. **Each then gave the native answer.** These are single runs on small inputs,
on a host with a load of about 50, so the pauses are only a guide and the run times say nothing.

| Program | Threads | Memory, MiB | Pause, s |
|---|--:|--:|--:|
| The stand-in | 257 | 122 | 1.5 |
| racon; and with `--placement spread` | 17 | 92; 90 | 1.2; 0.7 |
| xz; and with `--placement spread` | 9 | 249; 291 | 1.9; 1.4 |
| hifiasm | 17 | 336 | 2.2 |
| minimap2 | 10 | 297 | 3.0 |
| bowtie2 | 11 | 83 | 0.7 |
| bwa | 11 | 124 | 1.5 |
| SKESA | 9 | 150 | 0.9 |

The stand-in's pause was at first 13.5 s. Its threads were stopped one at a time, and each had to wait for a core behind those that still ran. All are now told to stop before any is waited for.

As the user `nobody`, with the static binary, we also adopted xz in the middle of a pipeline, a program that was reading its terminal, and a Python process of 3 GiB onto nodes of 1 GiB each, which took 12 s. That process had first
survived an adoption that was interrupted with `SIGINT`, and one that was killed with `SIGKILL`, a second after each began.

Adoption has not been tried across separate machines or different CPUs, on a heap of more than 3 GiB, or where Yama restricts tracing. Nor have we measured how much an adopted program gains from more machines.
