# Class: lost-data
# Needs: an ordinary fault
# Promise: `no-data-loss`; docs/files-and-failures.md: the job halts if others have changed a file that it had locked at the checkpoint.
# Happens: The job is connected to a database in WAL mode at its checkpoint, and its launcher is killed. Others close the database, connect again and commit,
#   so db-wal and db-shm are new files. resume renames those, with warnings, and puts the old ones back. A row that the job then commits is lost for good. Both
#   give 0. A plain stop can do the same (tried).
# Cause: crates/rollback/src/restore/others.rs (regard_others) judges only files that have kept their inodes. removal.rs (spare) then sets aside whatever has
#   the name, whoever uses it. Read; the outcome fits it.
# Fix: Halt if a file that the job had locked has gone or been replaced. Never set aside one that another has locked or mapped.
# Control: The kill and the resume.
# Found by: a model that tested files shared with other processes, and wrote none of that code
# Repeats: 3 of 3 runs; the control holds in 2 of 2
needs sqlite3 python3
. "$here/turns.sh"
client=("$(python3 -c 'import sys; print(sys.executable)')" "$here/client.py")
sqlite3 db "pragma journal_mode=wal; create table t(x)" >/dev/null
begin() { "$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "${client[@]}" "$@" >"$dir/out" 2>"$dir/err" & job=$!; }
merge='pragma wal_checkpoint(truncate)'
begin 'insert into t values (1)' 'meet one' close 'meet two' 'insert into t values (3)' close
at one
"${client[@]}" "$merge" 'meet again' "$merge" 'meet leave' close 2>../other & other=$!
within 20 grep -q again ../other || unsure "no connection"
save_at one; pass one; at two
pass again; within 20 grep -q leave ../other || unsure "no merge"
[ -n "${CONTROL:-}" ] || kill_launcher
pass leave; wait $other
"${client[@]}" 'insert into t values (2)' 'meet connected' 'select * from t' close 2>../other & other=$!
within 20 grep -q connected ../other || unsure "no connection"
[ -n "${CONTROL:-}" ] || resume
pass two; finish
pass connected; wait $other || unsure "the other client failed: $(cat ../other)"
rows=$(sqlite3 db 'select x from t order by x' | xargs)
[ "$rows" = "1 2 3" ] && holds "all rows are there"
bug "both clients gave 0, but a committed row is gone: the database has $rows"
