# Class: wrong-answer
# Needs: plain use
# Promise: `child-input`, `as-linux`: a command that was let finish for a checkpoint is seen to end only when it would on Linux.
# Happens: A command writes 1.2 MB and then aborts, or has a segmentation fault. The program has read one byte. After a checkpoint, `poll` gives -6, and so does `wait`
#   after `terminate`. Natively they give None and -15. fea5098a mends this in only about one run of five. An exit with 255 is always right.
# Cause: Not confirmed. A signal's victim is described only once it has gone (pipework.rs, `end_thread`), so `end_command` in ran_ahead.rs may come before `note_early`.
# Fix: Describe it at the fatal signal's stop, or have `end_command` wait for the observer.
# Control: The command exits with 1.
# Repeats: 13 of 18 single tries; the control 0 of 11. It is no regression.
needs /usr/bin/python3
build writer; ulimit -c 0; mkdir "$dir/tools"
cat >"$dir/tools/p.py" <<'END'
import os, subprocess, sys, time
p = subprocess.Popen(sys.argv[2:], stdout=subprocess.PIPE)
p.stdout.read(1)
os.write(2, b"waiting\n")
while not os.path.exists(sys.argv[1]): time.sleep(.02)
early = p.poll()
p.terminate()
print(early, p.wait())
END
for _ in 1 2 3 4 5; do
  rm -f "$dir"/{go,err}
  "$ts" run -n 2 --job-dir "$dir/job" --checkpoint-every 1000h -- /usr/bin/python3 "$dir/tools/p.py" "$dir/go" "$dir/writer" ${CONTROL:-} >"$dir/out" 2>"$dir/err" & job=$!
  within 60 grep -q waiting "$dir/err" && within 30 checkpoint || unsure "no checkpoint"
  touch "$dir/go"; ends 40 $job || unsure "it did not end"
  [ "$status $(cat "$dir/out")" = "0 None -15" ] || bug "status $status with '$(cat "$dir/out")', and natively 'None -15'"
done
holds "the native answer"
