# Class: wrong answer
# Promise: docs/failures.md: "If the job ends first, the standby exits with the job's status."
# Shows: last night's job gave 0. Tonight's standby starts in the same directory over 10 s before `run`, whose job gives 7. The standby gave 0.
"$ts" run --nodes 2 --job-dir "$dir/job" -- /bin/true || unsure "the first job failed"
"$ts" resume "$dir/job" --standby 2>"$dir/said" & standby=$!
within 30 grep -q finished "$dir/said" || unsure "the standby did not look at the record"
within 20 gone $standby
"$ts" run --nodes 2 --job-dir "$dir/job" -- /bin/sh -c 'exit 7'
[ $? = 7 ] || unsure "the second job failed"
ends 30 $standby || bug "the standby missed the end of its job"
[ $status != 0 ] || bug "the standby gave 0, and its job 7"
holds "it did not give the last job's status"
