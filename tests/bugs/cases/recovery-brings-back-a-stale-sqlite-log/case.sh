# Class: lost-data
# Needs: an ordinary fault
# Promise: `no-data-loss`: never lose data that was confirmed as saved. `only-time`.
# Happens: The job has made an SQLite database in WAL mode, and closed it before its checkpoint. Another process, still connected, commits a row and closes
#   it, which merges and deletes db-wal. A worker is killed. The old db-wal comes back, though the job never touches the database again. The next reader lays
#   its old pages over the new, and the committed row is gone. Status 0, and no warning.
# Cause: crates/rollback/src/restore/others.rs:408 does not leave absent a name that others have removed. check_related_files does not count a file that is
#   built again as the job's turn. Read; the outcome fits it.
# Fix: In a recovery, leave absent a name that the job has not touched since and does not have open. Halt if a file is to be built beside a common one that
#   others have changed.
# Control: The kill.
# Found by: a model that tested files shared with other processes, and wrote none of that code
# Repeats: 4 of 4 runs; the control holds in 2 of 2
needs sqlite3 python3
. "$here/turns.sh"
"$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$(python3 -c 'import sys; print(sys.executable)')" -c '
import os, sqlite3, sys, time
def meet(sign):
    print(sign, file=sys.stderr)
    while not os.path.exists("../signs/" + sign): time.sleep(.02)
db = sqlite3.connect("db"); db.executescript("pragma journal_mode=wal; create table t(x); insert into t values (1)")
meet("one")
db.close()
meet("two")' >"$dir/out" 2>"$dir/err" & job=$!
at one
python3 -c '
import os, sqlite3, time
db = sqlite3.connect("db"); db.execute("select * from t").fetchall(); open("../connected", "w")
while not os.path.exists("../commit"): time.sleep(.02)
db.execute("insert into t values (2)"); db.commit(); db.close()' & other=$!
within 20 test -e ../connected || unsure "no connection"
pass one; save_at two
touch ../commit; wait $other && [ ! -e db-wal ] || unsure "the log was not merged"
[ -n "${CONTROL:-}" ] || kill_worker
pass two; finish
rows=$(sqlite3 db 'select x from t order by x' | xargs)
[ "$rows" = "1 2" ] && holds "both rows are there"
bug "status 0, and another's committed row has left the database: it has $rows"
