# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `right-answer`: memory and written files return to the checkpoint together, or the job halts.
# Happens: After its checkpoint the job first opens an SQLite database in WAL mode, inserts a row and closes it. A reader closes it last, and so merges the log. A worker is killed.
#   The row is there twice, and the status is 0.
# Cause: The job had only locked the database itself, so the undo log knew nothing of it.
# Control: The reader.
# Found by: a model that read the code
needs /usr/bin/python3
. "$here/turns.sh"
sql() { /usr/bin/python3 -c 'import sqlite3, sys; db = sqlite3.connect("db"); [print(*db.execute(it).fetchone() or ()) for it in sys.argv[1:]]' "$@"; }
sql 'pragma journal_mode=wal' 'create table t(x)' || unsure "needs sqlite3 in Python"
"$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- /usr/bin/python3 -c 'import os, sqlite3, sys, time
def meet(sign):
    print(sign, file=sys.stderr)
    while not os.path.exists("../signs/" + sign): time.sleep(.02)
meet("one")
db = sqlite3.connect("db"); db.execute("insert into t values (1)"); db.commit(); db.close()
meet("two")' >"$dir/out" 2>"$dir/err" & job=$!
save_at one
[ -n "${CONTROL:-}" ] || timeout 40 /usr/bin/python3 -c 'import sqlite3, time
db = sqlite3.connect("db")
db.execute("select count(*) from t").fetchall()
open("../signs/one", "w")
while "two\n" not in open("../err").read(): time.sleep(.05)
db.close()' || unsure "the reader failed"
pass one; at two
kill_worker
pass two; finish
[ "$(sql 'select count(*) from t')" = 1 ] && holds "the row is there once"
bug "status 0, and $(sql 'select count(*) from t') rows, not 1"
