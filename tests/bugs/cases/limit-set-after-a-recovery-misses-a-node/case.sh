# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `only-time`, `as-linux`. A killed node may cost time, but never a right answer. RLIMIT_AS is "enforced once it lowers" it
# Happens: a forked helper with a limit of its own is alive at a recovery, and then ends. The program starts threads, lowers its own limit to 500 MiB,
#   and each thread asks for 600. Without the recovery all are refused, as on Linux. With it, those on the other nodes are granted, with status 0.
# Cause: MEMORY_TERMS can go off again at the origin (origin/src/process/mod.rs, FindTelltales), but `on_new_code` (worker/src/guest/telltales.rs:36) tells
#   the others only of what its own node did not know. Node 0 asked while the helper lived, and the rest after. Read, and it fits the control.
# Fix: keep the bit set for good at the origin, as `generates_code` is, or always tell every node. `mlockall(MCL_FUTURE)` goes by the same bit.
# Control: no worker is killed.
# Repeats: 6 of 6 runs; the control 0 of 2
build job
"$ts" run --nodes 3 --placement spread --job-dir "$dir/job.d" --checkpoint-every 1h -- "$dir/job" >"$dir/out" &
job=$!
state() { "$ts" status "$dir/job.d" --json | python3 -c "import json,sys; s=json.load(sys.stdin); print($1)"; }
within 30 test -e ready && "$ts" checkpoint "$dir/job.d" || unsure "no checkpoint"
if [ -z "${CONTROL:-}" ]; then
  old=$(state "s['nodes'][1]['pids'][-1]") && kill -9 "$old" || unsure "no worker"
  within 10 gone "$old" && within 60 "$ts" checkpoint "$dir/job.d" || unsure "no recovery"
fi
touch go
ends 60 $job && [ "$status" = 0 ] || unsure "it did not finish"
[ "$(cat "$dir/out")" = 0 ] || bug "$(cat "$dir/out") of 8 threads got 600 MiB under a limit of 500"
holds "all were refused"
