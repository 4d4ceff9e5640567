# Class: broken-promise
# Needs: an ordinary fault
# Promise: `upgrade`: a stored job opens in every later release.
# Happens: A job of 0.2.0 is in one SQLite transaction at its checkpoint, and in the next when its launcher is killed. No other process touches the database.
#   This release's `resume` halts: "another process has written db-journal since the last checkpoint". So does a requeue. Either release alone goes on. So it goes for
#   a WAL that the job has begun anew, and for a job that holds a lock file and has replaced any file by a rename. Only --keep-new-files gets past it.
# Cause: `check_lost_logs` and `first_rewritten_by_others` (crates/rollback/src/restore/turns.rs) ask `has_anothers_file`. The log of formats 1 to 3 does not say which
#   inodes the job made, so each of its new files passes for another's. Read, and the control fits. `upgrade-without-a-checkpoint-repeats-an-edit` has the same root.
# Fix: For a log of an earlier format, take a file at a name that the job has touched for the job's.
# Control: CONTROL=1 has this release begin the job.
# Found by: a model that tested upgrades, and wrote none of the code
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
old=${RELEASED:-$(dirname "$ts")/../released}/10ef0cda944c86aa76a33676d5259f71f6d84c0b
[ -z "${CONTROL:-}" ] || old=$ts
[ -x "$old" ] || unsure "needs scripts/build-released"
python=$(python3 -c 'import sqlite3, sys; sqlite3.connect("db").execute("create table t (x)"); print(sys.executable)') || unsure "needs Python's sqlite3"
"$old" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1h -- "$python" -I -B "$here/job.py" "$dir" >out 2>"$dir/err" & job=$!
within 30 grep -q "at one" "$dir/err" && "$old" checkpoint "$dir/job" || unsure "no checkpoint"
touch "$dir/one"; within 20 grep -q "at two" "$dir/err" || unsure "it did not get on"
kill -9 $job; ends 10 $job
touch "$dir/two"
timeout 60 "$ts" resume "$dir/job" >>out 2>"$dir/err"; status=$?
[ $status != 125 ] || bug "it halted: $(tail -n 1 "$dir/err" | sed "s,$PWD/,,g")"
[ "$status $(cat out)" = "0 one two" ] || bug "status $status, with the rows '$(cat out)'"
holds "it went on"
