# Class: lost-job
# Needs: an ordinary fault
# Promise: `finishes`: a job survives any one failure.
# Happens: REGRESSION. Two jobs each overwrite a shared `latest`, with no lock. A lost node then costs a warning, as at 10ef0cda. But if the job has used Python's
#   `tempfile` since its checkpoint, it halts: "the job has had the lock /tmp/rh3j_hjo". That is the file with which `gettempdir` tries the directory.
# Cause: rollback/src/restore/turns.rs `check_turns` takes any of `released_names` for a guard, though the job wrote nothing while it had that name. Only read.
# Fix: A name guards only what was written between its making and its removal.
# Control: The program does not call `gettempdir`.
# Repeats: 3 of 3 runs; the control 0 of 3. 10ef0cda holds.
needs /usr/bin/python3 flock
mkdir "$dir/tools" "$dir/signs" "$dir/tmp"; echo none >latest
cat >"$dir/tools/p.py" <<'END'
import fcntl, os, sys, tempfile, time
def await_sign(name):
    os.write(2, f"waiting for {name}\n".encode())
    while not os.path.exists(f"{sys.argv[1]}/{name}"): time.sleep(.02)

await_sign("one")
if len(sys.argv) == 2: tempfile.gettempdir()
open("latest", "w").write("mine")
await_sign("two")
print("done")
END
TMPDIR=$dir/tmp "$ts" run -n 3 --job-dir "$dir/job" --checkpoint-every 1000h -- /usr/bin/python3 "$dir/tools/p.py" "$dir/signs" ${CONTROL:+control} >"$dir/out" 2>"$dir/err" & job=$!
within 60 grep -q "for one" "$dir/err" && within 30 checkpoint || unsure "no checkpoint"
touch "$dir/signs/one"; within 30 grep -q "for two" "$dir/err" || unsure "it did not go on"
sleep .1; echo theirs >latest
kill -9 "$(worker 1)"; within 30 grep -q "lost node" "$dir/err" || unsure "no node was lost"
touch "$dir/signs/two"; ends 60 $job || unsure "it did not end"
[ "$status $(cat "$dir/out")" = "0 done" ] || bug "status $status: $(grep -o 'cannot recover.*' "$dir/err")"
holds "the native answer"
