# Class: hang
# Needs: plain use
# Promise: `child-input`: a command that only writes to the program is let finish when a checkpoint is due.
# Happens: REGRESSION. The command's script has a monitor in the background, which ends when the script does. No checkpoint comes, so a failure halts the job.
#   The build before these fixes takes one at once. `gzip -dc f & tail --pid=$! -f /dev/null` and `gzip -dc f 2> >(xz >log)` hold up checkpoints too.
# Cause: origin/src/files/feeds/exits.rs, `judge`: the writer's exit is held for ten minutes while any other process is busy. Here no
#   forebear is busy, so this stays if only pollers are mended. Read, and the control fits.
# Fix: A busy process that is no forebear matters only if a forebear waits for it. At least let go after a few seconds, with `is_sure` false.
# Control: No monitor.
# Repeats: 3 of 3 runs; the control 0 of 3
needs /usr/bin/python3 gzip
seq 300000 | gzip >reads.gz; mkdir "$dir/tools"
# The subshell is reaped when it ends, so its monitor can see that.
text='(me=$BASHPID; (while [ -d /proc/$me ]; do sleep 1; done) >/dev/null & gzip -dc reads.gz; true); true'
[ -z "${CONTROL:-}" ] || text='gzip -dc reads.gz; true'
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
