# Class: lost-job
# Needs: an ordinary fault
# Promise: finishes: a job survives any one failure.
# Happens: a job writes its own SQLite database, in WAL mode. The user counts its rows once, read-only, and that reader exits. Later a worker is killed. The job halts: "both the job and another
#   process have changed" db-shm.
# Cause: a reader stores its read mark in db-shm, so the sum differs from the job's imprint (crates/rollback/src/restore/others.rs:216). Confirmed by the message.
# Fix: a mapped file could go back, with what it loses set aside, if nobody else has it mapped any more and others have written no other file of the job's.
# Control: the look at the database.
# Found by: a model that tested these fixes and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 2 of 2. A regression: release 0.2.0 holds in 3 of 3
needs /usr/bin/python3
count() { /usr/bin/python3 -c 'import sqlite3
print(*sqlite3.connect("file:db?mode=ro", uri=True).execute("select count(*), sum(x) from t").fetchone())'; }
"$ts" run --nodes 3 --job-dir "$dir/job" --checkpoint-every 1000h -- /usr/bin/python3 -c 'import sqlite3, os, sys, time
db = sqlite3.connect("db", isolation_level=None)
db.execute("pragma journal_mode=wal")
db.execute("create table t(x)")
for part in range(2):
    for i in range(5): db.execute("insert into t values(?)", (part * 5 + i,))
    print("part", part, file=sys.stderr)
    while not os.path.exists(f"../go{part}"): time.sleep(.05)
db.close()' 2>"$dir/err" & job=$!
within 60 grep -q 'part 0' "$dir/err" && checkpoint || unsure "no checkpoint"
touch ../go0
within 30 grep -q 'part 1' "$dir/err" || unsure "no second part"
[ -n "${CONTROL:-}" ] || [ "$(count)" = "10 45" ] || unsure "the rows cannot be read"
kill -9 "$(worker 2)"
within 40 eval 'gone $job || [ "$(status "s[\"recoveries\"], s[\"state\"]")" = "1 running" ]' || unsure "no recovery"
touch ../go1; ends 40 $job || unsure "the job did not end"
cat "$dir/err"; ls -l
[ "$status $(count)" = "0 10 45" ] || bug "status $status: $(tail -n 1 "$dir/err")"
holds "status 0, and 10 rows"
