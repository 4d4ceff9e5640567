# Class: lost-job
# Needs: an ordinary fault
# Promise: `finishes`: a job survives any one failure.
# Happens: REGRESSION. Jobs take turns at a shared lock, as for a download. Since its checkpoint this one has had a turn, and afterwards rewritten a progress file
#   of its own making. It loses a node during another's turn of 8 s. 10ef0cda went on. Now the job halts after 3 s, though all it need do is wait.
# Cause: rollback/src/restore/turns.rs `take_guards` gives up after `PATIENCE`, for any rewritten file, even one that was not written under the lock. Only read.
# Fix: Wait for the lock as for a node, and say so. Count only files that were written while the job had it.
# Control: Nobody else has the lock.
# Repeats: 3 of 3 runs; the control 0 of 3. 10ef0cda holds.
needs /usr/bin/python3 flock
mkdir "$dir/tools" "$dir/signs" "$dir/tmp"; touch lock
cat >"$dir/tools/p.py" <<'END'
import fcntl, os, sys, tempfile, time
def await_sign(name):
    os.write(2, f"waiting for {name}\n".encode())
    while not os.path.exists(f"{sys.argv[1]}/{name}"): time.sleep(.02)
open("progress", "w").write("1")
await_sign("one")
with open("lock") as lock: fcntl.flock(lock, fcntl.LOCK_EX)
open("progress", "w").write("2")
await_sign("two")
print("done")
END
TMPDIR=$dir/tmp "$ts" run -n 3 --job-dir "$dir/job" --checkpoint-every 1000h -- /usr/bin/python3 "$dir/tools/p.py" "$dir/signs" ${CONTROL:+control} >"$dir/out" 2>"$dir/err" & job=$!
within 60 grep -q "for one" "$dir/err" && within 30 checkpoint || unsure "no checkpoint"
touch "$dir/signs/one"; within 30 grep -q "for two" "$dir/err" || unsure "it did not go on"
if [ -z "${CONTROL:-}" ]; then # The turn lasts until 8 s after the worker has gone.
  flock lock sh -c "touch $dir/held; until [ -e $dir/killed ]; do sleep .1; done; sleep 8" &
  within 10 test -e "$dir/held" || unsure "no lock"
fi
kill -9 "$(worker 1)"; touch "$dir/killed"; within 30 grep -q "lost node" "$dir/err" || unsure "no node was lost"
touch "$dir/signs/two"; ends 60 $job || unsure "it did not end"
[ "$status $(cat "$dir/out")" = "0 done" ] || bug "status $status: $(grep -o 'cannot recover.*' "$dir/err")"
holds "the native answer"
