# Class: broken-promise
# Needs: plain use
# Promise: `standby`: it may start before `run`, and never gives the status of a job that was over before it started.
# Happens: last night's program failed after a checkpoint. Tonight the standby starts before `run`. It should wait for the new job. It exits at once with last
#   night's status, 1. Tonight's job has no standby, and ends with 0.
# Cause: `stand_by` (crates/launcher/src/resume.rs:387) takes a job for bygone only if it has `exit_status`. One that is kept for a retry has only `failed_with`,
#   which line 134 then gives. Read, and the control confirms it.
# Fix: use `exit_status.or(failed_with)` there. `deputy::holds`, `deputy::has_ended` and `catch_up_with_record` also look only at `exit_status`.
# Control: last night's program succeeds.
# Repeats: 2 of 2 runs; the control holds in 2 of 2
# Found by: a model that tested the standby, etcd and the promises, and wrote none of them
here=$lib/common build steps
run() { "$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/steps" "append began $1" "await ../go" "rm input" >/dev/null; }
[ -z "${CONTROL:-}" ] || touch input
run night & job=$!
within 30 test -e began && checkpoint || unsure "no checkpoint"
touch ../go; ends 30 $job && [ $status -le 1 ] || unsure "the first job did not end"
rm ../go began; touch input
"$ts" resume "$dir/job" --standby >/dev/null & standby=$!
sleep 3
run night & job=$!
within 30 test -e began || unsure "the second job did not start"
sleep 1; touch ../go; ends 30 $job && [ $status = 0 ] || unsure "the second job did not succeed"
ends 30 $standby || bug "the standby outlasts the job"
[ $status = 0 ] || bug "the job gave 0, and its standby gave last night's $status"
holds "the standby gave the new job's status"
