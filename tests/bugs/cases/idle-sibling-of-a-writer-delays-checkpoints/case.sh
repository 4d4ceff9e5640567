# Class: hang
# Needs: plain use
# Promise: `child-input`: a command that only writes to the program is let finish when a checkpoint is due.
# Happens: REGRESSION. The command is `gzip -dc f & tail --pid=$! -f /dev/null`. No checkpoint comes for ten minutes, or until the program has read its output.
# Cause: origin/src/files/feeds/exits.rs holds the writer's exit while one other process of the command is busy, though that only looks out for this exit.
# Control: The script uses `wait`.
needs /usr/bin/python3 gzip
seq 300000 | gzip >reads.gz; mkdir "$dir/tools"
text='gzip -dc reads.gz & tail --pid=$! -f /dev/null; true'
[ -z "${CONTROL:-}" ] || text='gzip -dc reads.gz & wait'
cat >"$dir/tools/p.py" <<'END'
import os, subprocess, sys, time
p = subprocess.Popen(["bash", "-c", sys.argv[2]], stdout=subprocess.PIPE)
first = p.stdout.read(1)
os.write(2, b"waiting\n")
while not os.path.exists(sys.argv[1]): time.sleep(.02)
print(len(first + p.stdout.read()), p.wait())
END
"$ts" run -n 2 --job-dir "$dir/job" --checkpoint-every 1000h -- /usr/bin/python3 "$dir/tools/p.py" "$dir/go" "$text" >"$dir/out" 2>"$dir/err" & job=$!
within 60 grep -q waiting "$dir/err" || unsure "it did not start"
timeout 30 "$ts" checkpoint "$dir/job" || bug "no checkpoint in 30 s"
touch "$dir/go"; ends 40 $job || unsure "it did not end"
[ "$status $(cat "$dir/out")" = "0 1988895 0" ] || bug "status $status: $(tail -n 1 "$dir/err")"
holds "a checkpoint, and the native answer"
