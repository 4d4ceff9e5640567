# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `exec-child`: with --rerun-children, a child's writes to the job's files are undone, and so is what it wrote to a descriptor that it inherited.
#   `same-command`: with no checkpoint, it starts afresh with its files as the first run found them.
# Happens: A program moves its table to a backup, makes a new one, and has `sed` write that. The launcher is killed before the first checkpoint. The same command
#   leaves the NEW table in place, sets the original aside as "not made by the job", and edits it again. The status is 0. 0.2.0 gets it right. So it goes if the
#   job renames over its input a draft that a child has added to, if the child makes the new file itself, or runs `sed -i` on a file that the job had written.
# Cause: `leave_names_to_others` (crates/rollback/src/restore/others.rs) leaves any name that `has_anothers_file` if the program `begins_anew`, even when
#   `child_ran`. A file that a child made or wrote is not `is_own_file`. Read, and the control fits.
# Fix: If a child ran, let a name that the job has touched go back, and set aside what is there. Or halt, if the two cannot be told apart.
# Control: CONTROL=1 takes a checkpoint before the program changes anything, and gives `resume`.
# Found by: a model that tested upgrades, and wrote none of the code
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
build job; echo 1 >table
command=(run --nodes 2 --job-dir "$dir/job.d" --checkpoint-every 1h --rerun-children -- "$dir/job" "$dir/begin" "$dir/end")
"$ts" "${command[@]}" >/dev/null 2>"$dir/err" & job=$!
within 20 grep -q started "$dir/err" || unsure "the job did not start"
[ -z "${CONTROL:-}" ] || "$ts" checkpoint "$dir/job.d" || unsure "no checkpoint"
touch "$dir/begin"
within 20 grep -q ready "$dir/err" || unsure "the command did not run"
kill -9 $job; ends 10 $job
touch "$dir/end"
[ -z "${CONTROL:-}" ] || command=(resume "$dir/job.d")
timeout 60 "$ts" "${command[@]}" >/dev/null; status=$?
[ $status != 125 ] || holds "it was refused"
[ $status = 0 ] || unsure "it gave $status"
[ "$(cat table) $(cat table.bak)" = "1+1 1" ] || bug "status 0, with the table '$(cat table)' and the backup '$(cat table.bak)', for '1+1' and '1'"
holds "the edit was made once"
