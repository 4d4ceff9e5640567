# Class: lost-job
# Needs: an ordinary fault
# Promise: `finishes`: a job survives any one failure. `failed-program`: `resume` tries again. `sysv`: segments return with a checkpoint
# Happens: a program ends and leaves a keyed segment, which is then copied to a real one. A node is lost during that copy. The job should go back to its checkpoint and finish.
#   It halts, since "this machine has already" that key: the half-made copy is its own. That stays, at full size and with zeroes for the rest, for any later program to read.
#   With FAIL=1 there is no fault: the program fails, its checkpoint is kept, and `resume` halts in the same way.
# Cause: crates/linux/src/process/exit.rs, `leave`, makes the real segment before the end is committed, and no undo record names it. `reserve_keys` in crates/origin/src/epoch.rs then takes it for another's. Only read.
# Fix: note the segment's id in the undo log before it is made, and remove it at a rollback. Or make it only once the end is committed.
# Control: the node is lost just before the program ends.
# Repeats: 4 of 4 runs, and 2 of 2 with FAIL=1, where 0.2.0 holds; the control 0 of 3
needs_root; needs unshare
[ -n "${IS_APART:-}" ] || IS_APART=1 exec unshare -i bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
build job; build hold -shared -fPIC
HOLD=$dir/copy LD_PRELOAD=$dir/hold "$ts" run --nodes 2 --placement spread --job-dir "$dir/job.d" -- "$dir/job" 2> >(tee "$dir/err" >&2) & job=$!
within 60 grep -q filled "$dir/err" && "$ts" checkpoint "$dir/job.d" || unsure "no checkpoint"
victim=$("$ts" status "$dir/job.d" --json | python3 -c "import json,sys; print(json.load(sys.stdin)['nodes'][1]['pids'][-1])")
if [ -n "${FAIL:-}" ]; then
  touch ../fail ../go; ends 60 $job && [ $status = 1 ] || unsure "it did not fail"
  rm ../fail; "$ts" resume "$dir/job.d" 2> >(tee "$dir/err" >&2) & job=$!
elif [ -n "${CONTROL:-}" ]; then
  kill -9 $victim; touch ../go
else
  mkdir ../copy; touch ../go
  within 30 test -e ../copy/held && grep -q ' 67108864 ' /proc/sysvipc/shm || unsure "no segment came"
  kill -9 $victim; within 30 gone $victim || unsure "the worker outlives SIGKILL"
  mv ../copy ../let-go
fi
ends 60 $job || unsure "it does not end"
[ -n "${FAIL:-}" ] || within 10 grep -q "lost node" "$dir/err" || unsure "the fault came too late"
[ $status = 0 ] && holds "it finished"
within 2 grep -q 'has already' "$dir/err" && bug "status $status: $(tail -n 1 "$dir/err")"
unsure "status $status"
