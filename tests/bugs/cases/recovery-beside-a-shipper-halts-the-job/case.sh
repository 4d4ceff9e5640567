# Class: lost-job
# Needs: an ordinary fault
# Promise: `finishes`: a job goes on after the loss of a node.
# Happens: A shipper is removing results that the job has long closed. A worker is killed. The job halts with 'No such file or directory'.
# Cause: A restore finds each file, opens it several times later by its name, and fails if it has gone.
# Control: The shipper.
# Found by: a model that was fixing join-beside-a-shipper-halts-the-job, whose finder had foreseen it
needs python3
. "$here/turns.sh"
mkdir outbox
steps=(); for i in {1..3000}; do steps+=("write outbox/$i $i"); done
begin "${steps[@]}" 'meet one'
save_at one
[ -n "${CONTROL:-}" ] || { python3 -c '
import os, time
for i in range(1, 3001): os.remove(f"outbox/{i}"); time.sleep(.002)' & within 10 test ! -e outbox/1; }
kill_worker
pass one
ends 40 $job || unsure "the job did not end"
cat "$dir/err"
[ $status = 0 ] || bug "status $status: $(tail -n 1 "$dir/err")"
holds "the job finished"
