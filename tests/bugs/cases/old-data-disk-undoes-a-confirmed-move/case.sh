# Class: wrong-answer
# Needs: a rare fault or timing
# Promise: `confirmed-kept`: what the program did before a confirmed checkpoint is never undone. `files`: what the job renamed or deleted returns to the checkpoint.
# Happens: a job renames the directory `incoming` to `batch`, and is stopped after a confirmed checkpoint. Its data is then restored from a backup that is older than
#   the job. `resume` should make the move again, or halt. It makes an empty `batch`, warns that batch/reads "has gone", and ends with 0. The file is still
#   in `incoming`, and the program, which now adds a trailer to it, leaves a result that has only the trailer.
# Cause: rollback/src/restore/others.rs:582 takes any moved file that is missing for one that others have collected, even if its old name is back.
#   `old-data-disk-undoes-a-confirmed-rename` mended only a rename over a file. Read, and the outcome fits.
# Fix: halt if a name that the job had freed before the cut is back with its old time, or if the directory that the job moved is gone too.
#   A second link that the job had deleted before the cut was also seen to come back so and stay, with no warning.
# Control: nothing is restored.
# Repeats: 6 of 6 runs; the control 0 of 6
build steps
mkdir incoming; echo reads >incoming/reads; cp -a incoming "$dir/backup"
"$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/steps" "mv incoming batch" "await ../end" "append batch/reads trailer" >/dev/null & job=$!
within 30 test -e batch && checkpoint || unsure "no checkpoint"
kill $job; ends 60 $job && [ $status = 143 ] || unsure "the job did not stop"
[ -n "${CONTROL:-}" ] || { rm -r batch; cp -a "$dir/backup" incoming; }
touch ../end
timeout 60 "$ts" resume "$dir/job" >/dev/null; status=$?
[ $status != 125 ] || [ -n "${CONTROL:-}" ] || holds "it halted"
got=$(xargs <batch/reads)
[ "$status:$got" = "0:reads trailer" ] || bug "status $status, with '$got' for 'reads trailer'"
holds "the result is whole"
