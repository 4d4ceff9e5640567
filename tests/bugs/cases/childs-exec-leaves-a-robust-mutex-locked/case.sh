# Class: hang
# Needs: plain use
# Promise: `locks`: robust mutexes behave as on one machine. Linux releases them at `execve`, as at an exit.
# Happens: A forked child locks a robust mutex that it shares with its parent, and calls execve. Natively the parent then gets EOWNERDEAD. Here it
#   would wait for ever; the case gives it 3 s.
# Cause: crates/linux/src/process/exec.rs:27 goes on to resume_parent without release_locks, for a child that is played. Only read; the control fits.
# Fix: Release them when Spawn has succeeded, as end_process does.
# Control: The execve: the child exits.
# Found by: a model that tested forks, signals and calls, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
build job
native=$("$dir/job" ${CONTROL:+control}) || unsure "it fails natively"
said=$(timeout -s KILL 30 "$ts" run --nodes 2 -- "$dir/job" ${CONTROL:+control}) || unsure "the job failed"
[ "$said" = "$native" ] || bug "$said; natively $native"
holds "$said"
