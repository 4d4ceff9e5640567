# Class: hang
# Promise: docs/promises.md, `RunsAgainSoon`: threads run again within 20 s of a silent cut-off.
# Shows: a worker is killed. A node that has answered the roll call falls silent while it is given the new epoch's record. Threads run again after over a minute.
#   `scripts/campaign-faults` found it with `kill-worker + long-pause`.
# Control: it holds with CONTROL=1, where no node falls silent.
# Limit: 90
needs python3
build pause -shared -fPIC
PAUSE=$dir/armed LD_PRELOAD=$dir/pause start_daemons 3
"$ts" run --hosts "$hosts" --key "$dir/key" --job-dir "$dir/job" --checkpoint-every 1000h -- sleep 1000 &
within 30 checkpoint || unsure "no checkpoint was taken"
epoch=$(status "s['epoch']") victim=$(worker 2)

[ -n "${CONTROL:-}" ] || touch "$dir/armed"
kill -9 "$victim"
within 20 test ! -e "$dir/armed" || unsure "no node was given a segment"
runs_again() { [ "$(status "s['state'] == 'running' and s['epoch'] > $epoch")" = True ]; }
within 20 runs_again || bug "no thread ran for 20 s after the node fell silent"
holds "threads ran again in time"
