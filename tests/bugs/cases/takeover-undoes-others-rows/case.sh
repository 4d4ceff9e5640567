# Class: lost-data
# Needs: an ordinary fault
# Promise: `no-data-loss`; docs/files-and-failures.md: if both have changed a common file, as a database, the job halts.
# Happens: After its checkpoint the job commits a row to an SQLite database. Another process commits one too. The launcher is paused, and resume takes over.
#   It does not halt: the other's row leaves the database, and the status is 0. The only trace is the usual warning, which every rollback of such a file gives,
#   that raw blocks are in the job's directory.
# Cause: crates/rollback/src/restore/others.rs:305: others_wrote_last is false whenever an earlier launcher may be alive. That is so after a pause, and at
#   every takeover from another machine, such as the default standby's. Read; the outcome fits it.
# Fix: A common file that does not fit its imprint must halt the job, whoever may have written it. From another machine there is no imprint (log/imprint.rs,
#   own_prefix), so the same goes unseen there.
# Control: The pause: the launcher is killed instead, and then resume halts.
# Found by: a model that tested files shared with other processes, and wrote none of that code
# Repeats: 3 of 3 runs; the control holds in 2 of 2
needs sqlite3 python3
. "$here/turns.sh"
sqlite3 db 'create table t(x)'
"$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$(python3 -c 'import sys; print(sys.executable)')" -c '
import os, sqlite3, sys, time
def meet(sign):
    print(sign, file=sys.stderr)
    while not os.path.exists("../signs/" + sign): time.sleep(.02)
meet("one")
db = sqlite3.connect("db"); db.execute("insert into t values (1)"); db.commit(); db.close()
meet("two")' >"$dir/out" 2>"$dir/err" & job=$!
save_at one; pass one; at two
sqlite3 db 'insert into t values (2)' || unsure "no commit"
if [ -n "${CONTROL:-}" ]; then kill_launcher; else kill -STOP $job; fi
pass two; resume; finish
rows=$(sqlite3 db 'select x from t order by x' | xargs)
[ "$rows" = "1 2" ] && holds "both rows are there"
bug "status 0, and another's committed row has left the database: it has $rows"
