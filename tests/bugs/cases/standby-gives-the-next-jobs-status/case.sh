# Class: broken-promise
# Needs: plain use
# Promise: `standby`: if the job ends first, it exits with the job's status.
# Happens: a loop runs one sample after another with the same --job-dir. The first has a standby, and fails with 1. The standby misses that end, follows the
#   second sample's job, and exits with 0.
# Cause: `stand_by` (crates/launcher/src/resume.rs:377) looks every 200 ms, and does not remember which job it has seen running. The next `run` replaces the record
#   sooner. Read, and the control confirms it. standby-outlasts-a-job-in-the-default-directory is its kin.
# Fix: remember the job's id. When the record has another, give the status that its launcher has left, or else halt.
# Control: the loop pauses between the samples.
# Repeats: 3 of 3 runs; the control holds in 3 of 3
# Found by: a model that tested the standby, etcd and the promises, and wrote none of them
here=$lib/common build steps; start_daemons 2
run() { "$ts" run --hosts "$hosts" --key "$dir/key" --job-dir "$dir/job" -- "$dir/steps" "$@" >/dev/null; }
for round in 1 2 3 4 5 6; do
  { run "mkdir $round" "await ../go$round" "rm nothing"; [ -z "${CONTROL:-}" ] || sleep 2; run "say second"; } & loop=$!
  within 30 test -e $round || unsure "the job did not start"
  "$ts" resume "$dir/job" --standby >/dev/null & standby=$!
  sleep 2; touch ../go$round
  ends 30 $loop && [ $status = 0 ] || unsure "the loop did not finish"
  ends 30 $standby || bug "the standby outlasts both jobs"
  [ $status != 0 ] || bug "in round $round the job failed, and its standby gave 0"
done
holds "no standby gave 0 for a failed job"
