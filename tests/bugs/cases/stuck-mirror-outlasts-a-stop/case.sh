# Class: lost job
# Promise: docs/launching.md: "A mirror that is missing, silent, failing or much fuller than the rest is left out".
# Shows: One of three mirrors stops answering, and the job is told to stop. Slurm kills it 30 s later, so the checkpoint must not wait for that mirror at each step.
# Limit: 120
needs flock
. "$here/../one-bad-mirror-stops-all-commits/hosts.sh"
hosts a b c
"${run[@]}" -- "$dir/waiter" "$dir/go" & job=$!
within 40 checkpoint || unsure "no checkpoint"
exec 7>>"$(echo "$(mirror b)"/*/lock)"; flock 7 || unsure "cannot hold the mirror up"
kill -TERM $job
ends 28 $job || bug "it had not stopped after 28 s"
[ $status = 143 ] && [ "$(status "s['checkpoints_committed']")" = 2 ] || bug "the stop lost work"
holds "it stopped in time, with a checkpoint"
