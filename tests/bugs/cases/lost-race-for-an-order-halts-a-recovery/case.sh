# Class: lost-job
# Needs: an ordinary fault
# Promise: `finishes`: a job survives any one failure.
# Happens: The job and another task claim orders from todo/ by rename. The job loses a race, and gets ENOENT. A worker is killed. The job halts: todo/2 is
#   missing, put back what it had. To do so would have the order served twice.
# Cause: crates/rollback/src/tracker/renaming.rs logs the source as moved and syncs, and only then renames. If that fails, line 279 (has_failed) takes back
#   only the new name. Read; the outcome fits it.
# Fix: After a failed call, take back all that it logged. A claim by unlink has a kept link, so that order should come back silently. See
#   failed-rename-brings-back-anothers-file.
# Control: The other task.
# Found by: a model that tested files shared with other processes, and wrote none of that code
# Repeats: 4 of 4 runs; the control holds in 2 of 2
needs python3
. "$here/turns.sh"
mkdir todo ours theirs; touch todo/{1..300}
steps=('meet one'); for i in {1..300}; do steps+=("-mv todo/$i ours/$i"); done
begin "${steps[@]}" 'meet two'
save_at one
# As soon as the job has claimed one order, it goes for the next, and so does this.
[ -n "${CONTROL:-}" ] || python3 -c '
import os, random, time
open("../signs/one", "w")
for i in range(2, 301, 2):
    while os.path.exists(f"todo/{i - 1}"): time.sleep(.0001)
    time.sleep(random.random() / 1000)
    try: os.rename(f"todo/{i}", f"theirs/{i}")
    except FileNotFoundError: pass'
pass one; at two
kill_worker
pass two
ends 40 $job || unsure "the job did not end"
[ $status != 0 ] || holds "the job finished"
[ $status = 125 ] || unsure "status $status"
bug "the job halted: $(sed -n 's/.*cannot recover: //p' "$dir/err")"
