# Class: lost-data
# Needs: an ordinary fault
# Promise: `no-data-loss`; docs/files-and-failures.md: if both have changed a database, the job halts.
# Happens: The job only reads a database in WAL mode. After its checkpoint another process commits a row. The job closes last, and so merges the log and
#   deletes it. A worker is killed. The job does not halt, and the row leaves the database. Status 0, with warnings that raw bytes are set aside.
# Cause: crates/rollback/src/restore/others.rs (regard_others) judges only files that are still there. db-wal has Deed::Took but has gone, and only the job
#   has written db. Read; the outcome fits it.
# Fix: Halt if the job has taken others' bytes from a file that takes turns, or from one beside it, even if that has gone.
# Control: The kill.
# Found by: a model that tested files shared with other processes, and wrote none of that code
# Repeats: 3 of 3 runs; the control holds in 2 of 2
needs sqlite3 python3
. "$here/turns.sh"
client=("$(python3 -c 'import sys; print(sys.executable)')" "$here/client.py")
sqlite3 db "pragma journal_mode=wal; create table t(x)" >/dev/null
begin() { "$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "${client[@]}" "$@" >"$dir/out" 2>"$dir/err" & job=$!; }
begin 'select * from t' 'meet one' close 'meet two'
save_at one
"${client[@]}" 'insert into t values (2)' close || unsure "no commit"
pass one; at two
[ -n "${CONTROL:-}" ] || kill_worker
pass two; finish
[ "$(sqlite3 db 'select x from t')" = 2 ] && holds "the row is there"
bug "status 0, and another's committed row has left the database"
