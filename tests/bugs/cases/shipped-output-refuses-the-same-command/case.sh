# Class: lost-job
# Needs: an ordinary fault
# Promise: `same-command`: the job goes on from its checkpoint.
# Happens: REGRESSION. A collector moves each finished chunk elsewhere, and the command does not name them. One goes within two minutes before the stop. The same command
#   is refused: "another process took ... shortly before the job's checkpoint". cf150497 went on. A collector is excused only if it also took one between the last two
#   checkpoints, so this is met by any job that is stopped before its first, or whose chunks are rarer than its checkpoints.
# Cause: rollback/src/tracker/losses.rs `taken_outputs`, `ENGINES_LEAD`; restore/inputs.rs `refuse_taken_outputs`. Only read.
# Fix: Remember an outbox for the job's life. An engine deletes, so a file that still has a link elsewhere was collected.
# Control: The chunk is not shipped.
# Repeats: 3 of 3 runs; the control 0 of 3.
needs /usr/bin/python3
mkdir "$dir/tools" "$dir/shipped" chunks
cat >"$dir/tools/p.py" <<'END'
import os, sys, time
with open("chunks/0", "w") as it: it.write("x")
os.write(2, b"waiting\n")
while not os.path.exists(sys.argv[1]): time.sleep(.02)
with open("chunks/1", "w") as it: it.write("y")
END
run() { "$ts" run -n 2 --job-dir "$dir/job" --checkpoint-every 1000h -- /usr/bin/python3 "$dir/tools/p.py" "$dir/go" 2>"$dir/err" & job=$!; }
run; within 60 grep -q waiting "$dir/err" || unsure "it did not start"
[ -n "${CONTROL:-}" ] || mv chunks/0 "$dir/shipped"
sleep 2 # So that it is well before the signal.
kill $job; ends 40 $job && [ $status = 143 ] || unsure "it did not stop"
touch "$dir/go"; run; ends 60 $job || unsure "it did not end"
[ $status = 0 ] || bug "status $status: $(tail -n 1 "$dir/err")"
holds "it went on"
