# Class: wrong-answer
# Needs: a rare fault or timing
# Promise: `files`: files that the job renamed return to the checkpoint. `confirmed-kept`: what the program did before a confirmed checkpoint is never undone.
# Happens: A job renames table.new over table, which has the same length, and is stopped after a confirmed checkpoint. The data is then restored from a backup
#   made before the job; its directory is untouched. `resume` should redo the rename or halt. It takes the old table for
#   the new one, and exits 0. table.new stays beside it.
# Cause: A file that the job has only moved is not in the checkpoint. `by_looks` (crates/rollback/src/restore/survey.rs:136) takes any file at its name for it,
#   and crates/rollback/src/restore/content.rs:137 compares only the length. Read, and the outcome fits.
# Fix: Hold a file that is not found by its inode to its time too, to the second, and halt before any name is cleared.
# Control: CONTROL=1 restores nothing.
# Found by: a model that tested backups, restores and upgrades, and wrote none of the code
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
here=$lib/common build steps
echo "version 1" >table; touch -d yesterday table; echo "version 2" >table.new
mkdir "$dir/backup"; cp -a table table.new "$dir/backup"
"$ts" run --nodes 2 --job-dir "$dir/job" -- "$dir/steps" "mv table.new table" "await ../end" >/dev/null & job=$!
within 20 test ! -e table.new && checkpoint || unsure "no checkpoint"
kill $job; ends 30 $job && [ $status = 143 ] || unsure "the job did not stop"
[ -n "${CONTROL:-}" ] || mv "$dir"/backup/* .
touch ../end
timeout 60 "$ts" resume "$dir/job" >/dev/null; status=$?
grep -rq "version 2" . || bug "status $status, table has '$(cat table)', and version 2 is nowhere"
[ $status = 125 ] || [ "$status $(cat table)" = "0 version 2" ] || bug "status $status, and table has '$(cat table)'"
holds "status $status"
