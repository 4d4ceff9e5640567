# Class: hang
# Needs: plain use
# Promise: `child-input`, `stop`: a command that only writes to the program is let finish when a checkpoint is due.
# Happens: REGRESSION. The command is `gzip -dc f & while [ -d /proc/$! ]; do sleep 1; done`, as a script that shows progress is. No checkpoint comes, and a stop
#   cannot save the job. The build before these fixes has one in a second.
# Cause: origin/src/files/feeds/exits.rs, `judge`: the writer's exit is held while anybody is busy. The 3 s for pollers count only while a forebear itself is
#   busy at every look, but the shell is in `wait4` for its `sleep`. So the hold lasts for PATIENCE, ten minutes. Read, and the control fits.
# Fix: Count a forebear that has woken or forked since the hold began as a poller, and do not start the 3 s again.
# Control: The script uses `wait`.
# Repeats: 3 of 3 runs; the control 0 of 3
needs /usr/bin/python3 gzip
seq 300000 | gzip >reads.gz; mkdir "$dir/tools"
text='gzip -dc reads.gz & while [ -d /proc/$! ]; do sleep 1; done'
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
within 30 timeout 30 "$ts" checkpoint "$dir/job" || bug "no checkpoint in 30 s"
touch "$dir/go"; ends 40 $job || unsure "it did not end"
[ "$status $(cat "$dir/out")" = "0 1988895 0" ] || bug "status $status with $(cat "$dir/out")"
holds "a checkpoint, and the native answer"
