# Class: wrong-answer
# Needs: plain use
# Promise: `as-linux`. compatibility: RLIMIT_AS and RLIMIT_DATA "are enforced once it lowers them"
# Happens: a forked child that starts no program has a limit of 200 MiB, its own or inherited, and asks for 400. Linux refuses. Here it gets them, with status 0.
#   Nothing is said, where the earlier build warned of an inherited limit. Python's `multiprocessing.Process` with `resource.setrlimit` shows it too.
# Cause: crates/linux/src/memory/limits.rs:62 passes whatever a child asks for while it is being played, on the guess that it will start a program. Only read.
# Fix: separate a played child that has a limit when it asks for memory, and then count. Its heaps' growth is skipped in the same line.
# Control: the same without the fork.
# Repeats: 2 of 2 runs; the control 0 of 2
build job
ways="own inherited"; [ -z "${CONTROL:-}" ] || ways=alone
for way in $ways; do
  [ "$("$dir/job" $way)" = refused ] || unsure "Linux does not refuse it"
  found=$(timeout 50 "$ts" run --nodes 2 -- "$dir/job" $way)
  case $?:$found in 0:refused | 125:) ;; 0:granted) bug "$way limit: granted, with status 0" ;; *) unsure "$way: '$found'" ;; esac
done
holds "it was refused, or the job halted"
