# Class: wrong-answer
# Needs: an ordinary fault
# Promise: only-time: a kill never costs the right answer. right-answer: memory and written files return to the checkpoint together.
# Happens: after a checkpoint, a job opens its own SQLite database, in WAL mode, inserts ten rows and closes it. A monitor that only selects has it open meanwhile, and closes it last. A worker is
#   killed. The job recovers, and ends with status 0 and no warning. Each row is there twice.
# Cause: the last to close moves the rows from db-wal into db, and deletes db-wal. So only the monitor has written db, and it stays (crates/rollback/src/restore/others.rs:152-159), with the
#   job's later rows in it. Read, and confirmed by the result.
# Fix: as for look-at-a-killed-jobs-database-doubles-its-rows, in the branch for a recovery.
# Control: the monitor.
# Found by: a model that tested these fixes and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 2 of 2. A regression: release 0.2.0 holds in 3 of 3
needs /usr/bin/python3
"$ts" run --nodes 3 --job-dir "$dir/job" --checkpoint-every 1000h -- /usr/bin/python3 -c 'import sqlite3, os, sys, time
def wait(part):
    print("part", part, file=sys.stderr)
    while not os.path.exists(f"../go{part}"): time.sleep(.05)
db = sqlite3.connect("db", isolation_level=None)
db.execute("pragma journal_mode=wal")
db.execute("create table t(x, y)")
db.close()
wait(0)
db = sqlite3.connect("db", isolation_level=None)
for i in range(10): db.execute("insert into t values(?, zeroblob(2000))", (i,))
db.close()
wait(1)' 2>"$dir/err" & job=$!
within 60 grep -q 'part 0' "$dir/err" && checkpoint || unsure "no checkpoint"
if [ -z "${CONTROL:-}" ]; then
  timeout 40 /usr/bin/python3 -c 'import sqlite3, time
db = sqlite3.connect("db")
db.execute("select count(*) from t").fetchall()
open("../go0", "w")
while "part 1" not in open("../err").read(): time.sleep(.05)
db.close()' || unsure "the reader failed"
fi
touch ../go0
within 30 grep -q 'part 1' "$dir/err" || unsure "no second part"
kill -9 "$(worker 2)"
within 40 eval 'gone $job || [ "$(status "s[\"recoveries\"], s[\"state\"]")" = "1 running" ]' || unsure "no recovery"
touch ../go1; ends 40 $job || unsure "the job did not end"
cat "$dir/err"; ls -l
rows=$(/usr/bin/python3 -c 'import sqlite3; print(*sqlite3.connect("db").execute("select count(*), sum(x) from t").fetchone())')
[ "$status" != 0 ] || [ "$rows" = "10 45" ] || bug "status 0, and the count and sum of the rows are $rows, not 10 45"
holds "status $status, and rows $rows"
