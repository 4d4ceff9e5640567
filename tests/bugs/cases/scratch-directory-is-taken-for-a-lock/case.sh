# Class: lost-job
# Needs: an ordinary fault
# Promise: `finishes`: a job survives any one failure.
# Happens: REGRESSION. A Python script has a `tempfile.TemporaryDirectory()` in $TMPDIR at a checkpoint, and later removes it. Another job's log appears beside
#   the script. A node is lost. 10ef0cda went on. Now the job halts: "the job had /tmp/tmpXXXXXXXX locked at its checkpoint". The script takes no lock and
#   lists nothing: its imports do. So it is with one small file in the directory, if others remove any name beside the script.
# Cause: rollback/src/restore/turns.rs `lost_names`, `is_bare_lock` and `check_turns` take any removed directory for a `mkdir` lock. Only read.
# Fix: A directory that only this job can have known, as one of mode 0700 with a random name in $TMPDIR, keeps nobody out. Nor need a listing by import count.
# Control: No other log appears.
# Repeats: 3 of 3 runs; the control 0 of 3. 10ef0cda holds.
needs /usr/bin/python3
mkdir "$dir/tmp" "$dir/signs"
cat >tool.py <<'END'
import os, sys, tempfile, time
def await_sign(name):
    os.write(2, f"waiting for {name}\n".encode())
    while not os.path.exists(f"{sys.argv[1]}/{name}"): time.sleep(.02)
with tempfile.TemporaryDirectory() as scratch: await_sign("one")
await_sign("two")
print("done")
END
TMPDIR=$dir/tmp "$ts" run -n 3 --job-dir "$dir/job" --checkpoint-every 1000h -- /usr/bin/python3 tool.py "$dir/signs" >"$dir/out" 2>"$dir/err" & job=$!
within 60 grep -q "for one" "$dir/err" && within 30 checkpoint || unsure "no checkpoint"
touch "$dir/signs/one"; within 30 grep -q "for two" "$dir/err" || unsure "it did not go on"
[ -n "${CONTROL:-}" ] || echo started >slurm-1234.out
kill -9 "$(worker 1)"; within 30 grep -q "lost node" "$dir/err" || unsure "no node was lost"
touch "$dir/signs/two"; ends 60 $job || unsure "it did not end"
[ "$status $(cat "$dir/out")" = "0 done" ] || bug "status $status: $(grep -o 'cannot recover.*' "$dir/err")"
holds "the native answer"
