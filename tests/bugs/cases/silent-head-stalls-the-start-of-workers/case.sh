# Class: hang
# Promise: docs/promises.md, `RunsAgainSoon`: threads run again within 20 s of a silent cut-off.
# Shows: three nodes form a chain, and a worker is killed. The first node falls silent while it starts the new workers below it. Threads run again after 56 s.
#   `scripts/campaign-faults --trees deep` found it with `kill-worker + long-pause`. By default a tree has two levels only with over 32 nodes.
# Control: it holds with CONTROL=1, where no node falls silent.
# Limit: 90
needs python3
build pause -shared -fPIC
PAUSE=$dir/armed LD_PRELOAD=$dir/pause start_daemons 3
"$ts" run --hosts "$hosts" --key "$dir/key" --job-dir "$dir/job" --fan-out 1 --checkpoint-every 1000h -- sleep 1000 &
within 30 checkpoint || unsure "no checkpoint was taken"
epoch=$(status "s['epoch']") victim=$(worker 2)

kill -9 "$victim"
[ -n "${CONTROL:-}" ] || touch "$dir/armed"
within 20 test ! -e "$dir/armed" || unsure "no node started a worker below it"
runs_again() { [ "$(status "s['state'] == 'running' and s['epoch'] > $epoch")" = True ]; }
limit=20
within $limit runs_again || bug "no thread ran for $limit s after the node fell silent"
holds "threads ran again in time"
