# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `only-time`. It is among the known issues that have no case.
# Happens: After its checkpoint the job first opens a database in WAL mode, commits a row, and closes it. Another process, which only reads, closes last, and
#   so merges the log and deletes it. A worker is killed. The row is there twice. Status 0, and no warning.
# Cause: The job wrote only db-wal. crates/rollback/src/restore/others.rs (regard_others) judges only files that are still there, and the plan does not know
#   db. Read; the outcome fits it.
# Fix: Halt if a file that the job has written since the cut has gone, while the job has locked or mapped any beside it. Log each file that is locked.
# Control: The kill.
# Found by: a model that tested files shared with other processes, and wrote none of that code
# Repeats: 4 of 4 runs; the control holds in 2 of 2
needs sqlite3 python3
. "$here/turns.sh"
client=("$(python3 -c 'import sys; print(sys.executable)')" "$here/client.py")
sqlite3 db "pragma journal_mode=wal; create table t(x)" >/dev/null
begin() { "$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "${client[@]}" "$@" >"$dir/out" 2>"$dir/err" & job=$!; }
begin 'meet one' 'insert into t values (1)' close 'meet two'
save_at one
"${client[@]}" 'select * from t' 'meet connected' close 2>../other & other=$!
within 20 grep -q connected ../other || unsure "no connection"
pass one; at two
pass connected; wait $other || unsure "the other client failed"
[ -n "${CONTROL:-}" ] || kill_worker
pass two; finish
rows=$(sqlite3 db 'select x from t' | xargs)
[ "$rows" = 1 ] && holds "the row is there once"
bug "status 0, and the database has $rows"
