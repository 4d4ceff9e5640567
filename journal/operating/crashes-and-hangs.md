# Crashes and hangs

## The problem

A segmentation fault left status 139 and nothing else, and `status` said "finished". A hang in a polling loop was just "running". The program is closed, so its vendor
will ask for a backtrace, and a job that fits no machine cannot be repeated under a debugger. `gdb -p` on a worker shows our stacks and not the program's.

## Options

None of these is on a path that is timed, so they were chosen by what can go wrong. Only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who reads a live thread's stack? | The thread itself, at the top of its loop. It is then an ordinary reader of its own memory, and a checkpoint waits for it as for a call | A checkpoint's stop and cut: a job without checkpoints has no rounds, and a child or a slow disk holds them up just when stacks are wanted. A second kind of stop: it would have to be ordered against checkpoints and forks |
| When is a crash examined? | After the origin has the status, and before the workers are let go. Nothing that fails then can change the status | Before the process ends: `abort` is fatal as its signal is taken, and a sender must not get in first with a status of its own |
| Where does a core come from? | Node 0 reads each touched extent as a copy, 32 at a time, and the launcher writes them as they come | A checkpoint: it needs two machines and room for two copies, and is refused while a child runs. Each node sending its own pages: no faster, since all go down one link |
| What is progress? | Any read or write, 2% of a core outside spin loops, a child's CPU time, or ten misses a second | Idle threads alone: a spin looks busy, and a slow reader looks idle. Comparing backtraces: a timed wait changes its stack at every turn |

The table of segments is at the end of the core, so one that a limit or a stop cuts short is still whole. A stuck job exits with 124 and not 143, or `--requeue` would bring the hang back for ever.

## Wrong guesses

- The thread first answered only when it found itself poked. But a thread that waits takes its poke on the way out of the call, so exactly those that matter in a hang gave no answer.
- A call that is interrupted has its number for a result, so a blocked `write` looked as if it moved one byte at each checkpoint. Only a call that is not wound back counts.

## Not done

- The largest core in the tests is 64 MiB on nodes of 48 MiB. Its speed has not been measured on machines, and it makes one round trip for each 8 MiB.
- `stacks` does not reach a job from the login node, and leaves out forked children.
- `resume` keeps the job's first `ulimit -c`, so a crash that is repeated from its checkpoint leaves a core only if the first run could.
