# Class: wrong-answer
# Needs: an ordinary fault
# Promise: only-time: a kill never costs the right answer. right-answer: memory and written files return to the checkpoint together.
# Happens: after a checkpoint, a job inserts ten rows into its own SQLite database, in WAL mode. Its launcher is killed. The user counts the rows, to see how far it got, and then runs `resume`.
#   That ends with status 0 and no warning, and each row is there twice.
# Cause: as the reader closes the database, SQLite moves the job's rows from db-wal into db, and deletes db-wal. The job has not written db itself since the cut, so that stays, as a file that only
#   others changed (crates/rollback/src/restore/others.rs:185). Nothing notices that db-wal, which the job did write, has gone. Read, and confirmed by the result.
# Fix: others' changes might have come just after the cut only if they cannot have seen anything that the job did since. So a common file may stay only if the job has not locked it since the cut
#   while writing any file; otherwise halt. A rollback journal that a reader plays back, and a spool file that a collector merges, have the same shape.
# Control: the look at the database.
# Found by: a model that tested these fixes and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 2 of 2. A regression: release 0.2.0 holds in 3 of 3
needs /usr/bin/python3
count() { /usr/bin/python3 -c 'import sqlite3
db = sqlite3.connect("db")
print(*db.execute("select count(*), sum(x) from t").fetchone())
db.close()'; }
"$ts" run --nodes 3 --job-dir "$dir/job" --checkpoint-every 1000h -- /usr/bin/python3 -c 'import sqlite3, os, sys, time
def wait(part):
    print("part", part, file=sys.stderr)
    while not os.path.exists(f"../go{part}"): time.sleep(.05)
db = sqlite3.connect("db", isolation_level=None)
db.execute("pragma journal_mode=wal")
db.execute("create table t(x)")
db.close()
wait(0)
db = sqlite3.connect("db", isolation_level=None)
for i in range(10): db.execute("insert into t values(?)", (i,))
wait(1)
db.close()' 2>"$dir/err" & job=$!
within 60 grep -q 'part 0' "$dir/err" && checkpoint || unsure "no checkpoint"
touch ../go0
within 30 grep -q 'part 1' "$dir/err" || unsure "no second part"
kill -9 $job; wait $job; sleep 1
[ -n "${CONTROL:-}" ] || [ "$(count)" = "10 45" ] || unsure "the rows cannot be read"
touch ../go1
timeout 60 "$ts" resume "$dir/job"; status=$?
rows=$(count); ls -l
[ "$status" != 0 ] || [ "$rows" = "10 45" ] || bug "status 0, and the count and sum of the rows are $rows, not 10 45"
holds "status $status, and rows $rows"
