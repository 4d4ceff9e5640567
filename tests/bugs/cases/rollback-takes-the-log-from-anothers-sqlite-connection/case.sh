# Class: lost-data
# Needs: an ordinary fault
# Promise: `no-data-loss`; `direct-mapping`: the WAL mode of SQLite works.
# Happens: After its checkpoint the job reads a database in WAL mode and closes it, which makes and deletes db-wal and db-shm. Another process connects. A
#   worker is killed. The rollback renames that process's live db-wal and db-shm, with warnings. Each then commits a row to a log of its own, and the job's row
#   is lost for good. Both give 0.
# Cause: crates/rollback/src/restore/removal.rs (spare, clear) frees every name that was absent at the cut and that the job has touched, even if the job had
#   left it absent again, and whoever uses the file. Read; the outcome fits it.
# Fix: If the log shows that the job left the name absent, leave what others have put there. Never set aside a file that another has locked or mapped: halt.
# Control: The kill.
# Found by: a model that tested files shared with other processes, and wrote none of that code
# Repeats: 4 of 4 runs; the control holds in 2 of 2
needs sqlite3 python3
. "$here/turns.sh"
client=("$(python3 -c 'import sys; print(sys.executable)')" "$here/client.py")
sqlite3 db "pragma journal_mode=wal; create table t(x)" >/dev/null
begin() { "$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "${client[@]}" "$@" >"$dir/out" 2>"$dir/err" & job=$!; }
begin 'meet one' 'select * from t' close 'meet two' 'insert into t values (1)' close
save_at one; pass one; at two
"${client[@]}" 'select * from t' 'meet connected' 'insert into t values (2)' close 2>../other & other=$!
within 20 grep -q connected ../other || unsure "no connection"
[ -n "${CONTROL:-}" ] || kill_worker
pass two; finish
pass connected; wait $other || unsure "the other client failed: $(cat ../other)"
rows=$(sqlite3 db 'select x from t order by x' | xargs)
[ "$rows" = "1 2" ] && holds "both rows are there"
bug "both clients gave 0, but a committed row is gone: the database has $rows"
