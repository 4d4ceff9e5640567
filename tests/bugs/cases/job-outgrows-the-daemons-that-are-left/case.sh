# Class: lost job
# Promise: docs/promises.md, `Finishes`
# Shows: two of a job's three daemons end, as when the connections of their `ssh` or `srun` are reset. The heap is still small, so the job goes on with one node.
#   When the heap grows, it halts with "out of memory", though every machine is well.
# Seen: every time.
build grow
# Stands in for ssh: it runs the command here.
printf '#!/bin/sh\nwhile [ "$1" != -T ]; do shift; done\nshift 2\nexec sh -c "$*"\n' >"$dir/ssh"; chmod +x "$dir/ssh"
echo "n[1-3] slots=1 address=127.0.0.1" >"$dir/hosts"
"$ts" run --hostfile "$dir/hosts" --ssh "$dir/ssh" --job-dir "$dir/job" --job-dir-is-replicated --memory-per-node 64M -- "$dir/grow" 90 "$dir/gate" 2>"$dir/err" &
job=$!
within 30 grep -q waiting "$dir/err" && checkpoint || unsure "the job did not start"

kill -KILL $(status "*(node['pids'][0] for node in s['nodes'][1:])")
within 40 grep -q "going on from" "$dir/err" || unsure "the job did not recover"
touch "$dir/gate"; ends 60 $job || bug "it hangs"
cat "$dir/err"
[ $status = 0 ] && holds "the job finished"
bug "status $status: $(grep '^tessellate:' "$dir/err" | tail -n 1)"
