# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `old-directory`: a copy goes on with --trust-copy, if the job's files have not changed since it was made. `together`: with no checkpoint, the program
#   starts again with its files as it found them.
# Happens: A job appends to an older file, and its launcher is killed before the first checkpoint. The whole project, job directory and all, is then moved by
#   `cp -a`, as to a new disk or through a backup. `resume --trust-copy` keeps the job's first line, appends it again, and gives 0. The true original is set
#   aside as "not made by the job". So it goes for a database, a mapped file, or a file that is edited in place, emptied or replaced. 0.2.0 gets it right.
# Cause: `leave_names_to_others` (crates/rollback/src/restore/others.rs) takes any other inode at the name for a new input, if the program `begins_anew`. It does
#   so for `resume` too, and although the length and time are those that the job left. Read, and the control fits. By reading, a file system whose inode
#   numbers differ between machines or mounts does the same.
# Fix: Judge a file with another inode by its imprint or bytes. Under --trust-copy, or for `resume`, let it go back.
# Control: CONTROL=1 does not copy the project.
# Found by: a model that tested backups and upgrades, and wrote none of the code
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
here=$lib/common build halves
mkdir project; echo older >project/out
env -C project "$ts" run --nodes 2 --job-dir job --checkpoint-every 1h -- "$dir/halves" out "$dir/gate" >/dev/null & job=$!
within 20 grep -q first project/out || unsure "the job did not start"
daemons=$(cat /proc/$job/task/*/children)
kill -9 $job; ends 10 $job
for pid in $daemons; do within 20 gone $pid || unsure "a daemon stays"; done
[ -n "${CONTROL:-}" ] || { mv project former && cp -a former project && rm -r former; } || unsure "cannot copy it"
touch "$dir/gate"
timeout 60 "$ts" resume project/job --trust-copy >/dev/null; status=$?
[ $status != 125 ] || holds "it halted"
[ $status = 0 ] || unsure "it gave $status"
[ "$(xargs <project/out)" = "older first half second half" ] || bug "status 0, and the file has '$(xargs <project/out)'"
holds "each line is there once"
