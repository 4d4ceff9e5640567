# Class: broken-promise
# Needs: load
# Limit: 180
# Promise: `slight-faults`, a healthy node is never taken for lost.
# Happens: The threads that handle a worker's messages wait for 15 s, as behind the kernel's work on a large heap. Here a tracer holds them. The worker
#   lives and beats, and its machine is sound. The job should only wait. Its peers report it as silent, and it them, and the job goes back. So it
#   does for the nodes below it in the tree, whose heartbeats it has not passed on.
# Control: They wait for 2 s.
needs_root; needs python3; build rounds
"$ts" run --nodes 4 --cores-per-node 1 --fan-out 2 --placement spread --memory-per-node 256M --job-dir "$dir/job" --checkpoint-every 1h \
  -- "$dir/rounds" 4 "$dir/go" >"$dir/out" 2> >(cat >"$dir/err") & job=$!
within 30 grep -q '^round' "$dir/err" && checkpoint || unsure "no checkpoint: $(cat "$dir/err")"
seconds=15; [ -z "${CONTROL:-}" ] || seconds=2
python3 "$here/hold.py" "$(worker 0)" $seconds || unsure "the threads could not be held"
rounds() { grep -c '^round' "$dir/err"; }
before=$(rounds); within 60 eval '[ "$(rounds)" -gt $((before + 5)) ]'
touch "$dir/go"; ends 30 $job && [ $status = 0 ] || unsure "it did not finish: $(tail -n 1 "$dir/err")"
! grep 'lost node' "$dir/err" || bug "a healthy node was taken for lost: $(grep -m 1 'lost node' "$dir/err")"
holds "the job only waited"
