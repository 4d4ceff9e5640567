# Class: broken-promise
# Needs: plain use
# Promise: `as-linux`. compatibility: `wait4` gives a child's CPU time
# Happens: a forked child computes for a second and then calls `execve`. Linux reports 1,000 ms to its parent. Here it is about 15 ms.
# Cause: the end of a started program reports only the real process's time (origin/src/process/placeholder/mod.rs, `watch`). `PlayedFor` and `ProcessGone` count
#   only for a child that ends without `execve`. Since played time is no longer the parent's, that is now nobody's. Only read.
# Fix: keep the child's time, and its children's, at `execve`. A child of a played child reports none either (`played_cpu_time`).
# Control: the child ends without `execve`.
# Repeats: 6 of 6 runs; the control 0 of 2
build job
ways="itself child command brief"; [ -z "${CONTROL:-}" ] || ways="exit"
for way in $ways; do
  # A brief child's child ends while it is being played.
  least=900; [ "$way" != brief ] || least=1
  [ "$("$dir/job" "$way")" -ge $least ] || unsure "$way: Linux reports less"
  found=$(timeout 60 "$ts" run --nodes 2 -- "$dir/job" "$way") || unsure "$way: status $?"
  [ "$found" -ge $least ] || bug "$way: the parent was told of only $found ms"
  [ "$way" != command ] || [ "$found" -lt 1950 ] || bug "a command's second was counted twice: $found ms"
done
holds "the parent was told of all the time"
