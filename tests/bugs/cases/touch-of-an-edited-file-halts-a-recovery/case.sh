# Class: lost-job
# Needs: an ordinary fault
# Promise: `finishes`: a job survives any one failure. `changed-input`: a new time alone is accepted.
# Happens: REGRESSION. The job edits an older file in place. Somebody only touches it, as against a purge of scratch space, and a node is lost. 10ef0cda went
#   on. Now the job halts: "both the job and another process have changed it". `touch-of-a-locked-output-halts-a-recovery` mended this only for a locked output.
# Cause: rollback/src/restore/others.rs `judge_written` takes any new time for another's write. Only read.
# Fix: Note a hash of what the job has written since its cut. If the file is the checkpoint's but for those bytes, nobody else has written it.
# Control: No touch.
# Repeats: 3 of 3 runs; the control 0 of 3. 10ef0cda holds.
needs /usr/bin/python3
mkdir "$dir/tools" "$dir/signs"; seq 100000 >work
cat >"$dir/tools/p.py" <<'END'
import os, sys, time
f = open("work", "r+b", 0)
for name in "one", "two":
    f.write(name.encode()); os.fsync(f.fileno())
    os.write(2, f"waiting for {name}\n".encode())
    while not os.path.exists(f"{sys.argv[1]}/{name}"): time.sleep(.02)
END
"$ts" run -n 3 --job-dir "$dir/job" --checkpoint-every 1000h -- /usr/bin/python3 "$dir/tools/p.py" "$dir/signs" 2>"$dir/err" & job=$!
within 60 grep -q "for one" "$dir/err" && within 30 checkpoint || unsure "no checkpoint"
touch "$dir/signs/one"; within 30 grep -q "for two" "$dir/err" || unsure "it did not go on"
[ -n "${CONTROL:-}" ] || { sleep .1; touch work; }
kill -9 "$(worker 1)"; within 30 grep -q "lost node" "$dir/err" || unsure "no node was lost"
touch "$dir/signs/two"; ends 60 $job || unsure "it did not end"
[ "$status $(head -c 6 work)" = "0 onetwo" ] || bug "status $status: $(grep -o 'cannot recover.*' "$dir/err")"
holds "the native answer"
