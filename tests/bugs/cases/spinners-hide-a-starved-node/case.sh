# Class: broken-promise
# Promise: `slow-node`: one that is starved of its CPU is named and drained.
# Happens: the worker of node 2 runs for a tenth of the time, and the other nodes' threads spin while they wait for it. It is never named.
# Cause: their spinning counts as work, so nothing seems to hold them back.
# Limit: 500
needs python3; here=$here/../spinners-hide-a-starved-node build spinners -DWORK="${WORK:-3000000}"
"$ts" run --nodes 4 --cores-per-node 1 --job-dir "$dir/job" --placement spread -- "$dir/spinners" "$dir/gate" >"$dir/out" 2> >(cat >"$dir/err") & job=$!
within 60 grep -q '^step 3$' "$dir/err" || unsure "the program did not start"
# Its pace is judged by two whole windows of 10 s.
sleep 25
python3 -c 'import os, signal, sys, time
worker = os.pidfd_open(int(sys.argv[1]))
try:
    while True:
        for number, seconds in (signal.SIGSTOP, 0.27), (signal.SIGCONT, 0.03):
            signal.pidfd_send_signal(worker, number)
            time.sleep(seconds)
except ProcessLookupError:
    pass' "$(worker 2)" &
within 300 grep -q 'is slow' "$dir/err" || bug "no node was named as slow: $(grep -v '^step' "$dir/err")"
grep -v '^step' "$dir/err"
grep -q 'node-2 is slow' "$dir/err" || bug "another node was named"
has_three() { [ "$(status "s['state'], len(s['nodes'])")" = "running 3" ]; }
within 60 has_three || bug "the node was not drained"
touch "$dir/gate"
ends 60 $job && [ "$status $(cat "$dir/out")" = "0 right" ] || bug "it did not end with the right answer"
holds "the node was named and drained"
