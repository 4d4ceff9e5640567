# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `upgrade-same-command`: "Without a checkpoint, it undoes the job's files and starts afresh". `together`: it starts again, with its files as it found them.
# Happens: A program updates a file by renaming a draft over it. The launcher of an earlier release is killed before the first checkpoint. This release gets the
#   same command, or `resume`. The file is not put back, so the update is made twice, and the status is 0. The FIRST version is set aside, with a false warning (for format 1, with none).
#   So it is for all three earlier releases. 0.2.0 alone gets it right, and so does this release alone.
# Cause: `leave_names_to_others` (crates/rollback/src/restore/others.rs) leaves a name that `has_anothers_file` when the program `begins_anew`. `is_own_file`
#   knows the job's new files only by `self.made`, which comes from records that formats 1 to 3 did not write. So the job's own draft passes for another's.
#   Read, and the control fits. The same lack has a rollback of an upgraded job set aside every file that it had made, as "not as the job had left it".
# Fix: For a log of an earlier format, let a name that the job has touched go back, and set aside what is there.
# Control: CONTROL=1 has this release begin the job.
# Found by: a model that tested upgrades, and wrote none of the code
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
old=${RELEASED:-$(dirname "$ts")/../released}/10ef0cda944c86aa76a33676d5259f71f6d84c0b
[ -z "${CONTROL:-}" ] || old=$ts
[ -x "$old" ] || unsure "needs scripts/build-released"
build job; echo first >table
command=(run --nodes 2 --job-dir "$dir/job.d" --checkpoint-every 1h -- "$dir/job" "$dir/gate")
"$old" "${command[@]}" >/dev/null 2>"$dir/err" & job=$!
within 20 grep -q ready "$dir/err" || unsure "the job did not start"
kill -9 $job; ends 10 $job
touch "$dir/gate"
timeout 60 "$ts" "${command[@]}" >/dev/null; status=$?
[ $status = 0 ] || unsure "it gave $status"
[ "$(xargs <table)" = "first added" ] || bug "status 0, and the table has '$(xargs <table)'"
holds "the edit was made once"
