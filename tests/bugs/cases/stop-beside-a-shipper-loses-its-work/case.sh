# Class: broken-promise
# Needs: plain use
# Promise: `stop`: no work is lost if there is time, and the signal cannot have killed a child or a writer. files-and-failures.md admits the rule that causes
#   this.
# Happens: A shipper is removing results that the job had closed before its last checkpoint. The job gets SIGTERM. It takes no checkpoint, since 'the signal
#   may have had an output deleted'. Under load, four of five stops lost all their work so or to a failed save, and 2,496 results were shipped for 787.
# Cause: crates/rollback/src/tracker/others.rs:134 counts any of the job's names that has gone, if its directory has changed since the signal. Read; the
#   outcome fits it.
# Fix: Take the checkpoint, and keep in it the last one's copy of what has gone.
# Control: The shipper.
# Found by: a model that tested files shared with other processes, and wrote none of that code
# Repeats: 3 of 3 runs; the control holds in 2 of 2
. "$here/turns.sh"
mkdir outbox
steps=('meet one'); for i in {1..300}; do steps+=("write outbox/$i $i"); done
begin "${steps[@]}" 'meet two' 'write late result' 'meet three'
pass one; save_at two; pass two; at three
[ -n "${CONTROL:-}" ] || { python3 -c '
import os, time
for i in range(1, 301): os.remove(f"outbox/{i}"); time.sleep(.005)' & within 10 test ! -e outbox/1; }
stop
cat "$dir/err"
grep -q 'is lost' "$dir/err" && bug "the stop took no checkpoint, and lost its work"
holds "the stop kept its work"
