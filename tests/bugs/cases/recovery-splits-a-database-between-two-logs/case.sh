# Class: lost-data
# Needs: an ordinary fault
# Promise: `no-data-loss`; `direct-mapping`: the WAL mode of SQLite works.
# Happens: The job is connected to a database in WAL mode at its checkpoint. It closes it, which deletes db-wal and db-shm. Another process connects. A
#   worker is killed. Each then commits a row, and the job's is lost for good. Both give 0, and there is no warning.
# Cause: A guess from reading: the restore replaces the other's live db-wal and db-shm, since crates/rollback/src/restore/removal.rs (is_own_file) takes a
#   file with the checkpoint's bytes for one that an earlier restore built.
# Fix: Never replace a file that another has open, locked or mapped. Halt if one that the job had locked has been replaced.
# Control: The kill.
# Found by: a model that tested files shared with other processes, and wrote none of that code
# Repeats: 3 of 3 runs; the control holds in 2 of 2
needs sqlite3 python3
. "$here/turns.sh"
client=("$(python3 -c 'import sys; print(sys.executable)')" "$here/client.py")
sqlite3 db "pragma journal_mode=wal; create table t(x)" >/dev/null
begin() { "$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "${client[@]}" "$@" >"$dir/out" 2>"$dir/err" & job=$!; }
begin 'select * from t' 'meet one' close 'meet two' 'insert into t values (1)' close
save_at one; pass one; at two
"${client[@]}" 'select * from t' 'meet connected' 'insert into t values (2)' 'meet leave' close 2>../other & other=$!
within 20 grep -q connected ../other || unsure "no connection"
[ -n "${CONTROL:-}" ] || { kill_worker; within 5 eval 'has_said two 2 || gone $job'; }
pass connected; within 20 grep -q leave ../other
pass two; finish
pass leave; wait $other || unsure "the other client failed: $(cat ../other)"
rows=$(sqlite3 db 'select x from t order by x' | xargs)
[ "$rows" = "1 2" ] && holds "both rows are there"
bug "both clients gave 0, with $(grep -c warning "$dir/err") warnings, but a committed row is gone: the database has $rows"
