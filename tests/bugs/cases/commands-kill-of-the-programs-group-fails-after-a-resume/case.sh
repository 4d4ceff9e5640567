# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `identity`, `stop`. children: after a resume `$PPID` "stands for the program", and traced commands can signal a forked child with `kill`
# Happens: the program leads a group and has a forked worker. After a stop and a resume, its command gives `kill -USR1 -$PPID`. That fails with ESRCH, and
#   reaches nobody. With the number that `getpgrp` gives the command, it reaches the program and misses the worker. Without the stop both get both, as on Linux.
# Cause: a command's negative pid is not translated (origin/src/process/outside.rs, `id_of` and `signal_group`). Neither the new launcher's pid nor that of the
#   own group's leader is a group of the table's, so the kernel is left to send it, and the worker has no placeholder. Read, and it fits the control.
# Fix: take -LAUNCHER and -own_group() for the program's group, when the program leads one.
# Control: no stop.
# Repeats: 6 of 6 runs; the control 0 of 2
build job
right="program 1, worker 1" wrong=
for command in 'kill -USR1 -$PPID' 'read -r _ _ _ _ group _ </proc/self/stat; kill -USR1 -$group'; do
  rm -rf ready go "$dir/job.d" "$dir/out"
  [ "$(touch go; "$dir/job" "$command" | cat; rm -f go ready)" = "$right" ] || unsure "it fails on Linux"
  "$ts" run --nodes 2 --job-dir "$dir/job.d" --checkpoint-every 1h -- "$dir/job" "$command" >>"$dir/out" &
  job=$!
  within 30 test -e ready || unsure "it did not start"
  if [ -z "${CONTROL:-}" ]; then
    kill $job; ends 30 $job && [ "$status" = 143 ] || unsure "it did not stop"
    "$ts" resume "$dir/job.d" >>"$dir/out" &
    job=$!
    within 30 "$ts" checkpoint "$dir/job.d" || unsure "it did not resume"
  fi
  touch go
  ends 40 $job && [ "$status" = 0 ] || unsure "it did not finish"
  [ "$(cat "$dir/out")" = "$right" ] || wrong="$wrong${command##* }: $(cat "$dir/out"); "
done
[ -z "$wrong" ] || bug "${wrong}the status is 0"
holds "both were reached"
