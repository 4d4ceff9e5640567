# Class: hang
# Needs: plain use
# Promise: `standby`: if the job ends first, it exits with the job's status.
# Happens: a job over ssh has the default directory, and `resume DIR --standby` waits beside it. The program ends with 0. The standby waits for ever.
# Cause: the launcher deletes a default directory just after it records the exit (`discard`, crates/tessellate/src/venue.rs). The standby looks every 200 ms, misses
#   that record, and takes the lack of one for a job that is yet to start (`stand_by`, crates/launcher/src/resume.rs:403). Read, and the control confirms it.
#   By reading, it also misses the end if `remove` or the next `run` follows at once.
# Fix: have a standby leave a mark that keeps the directory until it has read the status. At the least, halt when a job that it has seen is gone.
# Control: the job has --job-dir.
# Repeats: 2 of 2 runs; the control holds in 2 of 2
# Found by: a model that tested the standby, etcd and the promises, and wrote none of them
# Limit: 200
. "$lib/common/machines.sh"
here=$lib/common build steps; by_ssh 2
options=(); [ -z "${CONTROL:-}" ] || options=(--job-dir "$dir/job")
for round in 1 2 3 4 5; do
  on 9 "$ts" run "${where[@]}" "${options[@]}" -- "$dir/steps" "mkdir $round" "await ../go$round" >/dev/null & job=$!
  within 30 test -e $round || unsure "the job did not start"
  place=(.tessellate/steps-*); [ -z "${CONTROL:-}" ] || place=("$dir/job")
  "$ts" checkpoint "${place[0]}" || unsure "no checkpoint"
  on 1 "$ts" resume "${place[0]}" --standby >/dev/null & standby=$!
  sleep 2; touch ../go$round
  ends 30 $job && [ $status = 0 ] || unsure "the job did not finish"
  ends 70 $standby || bug "70 s after the end of job $round, its standby still waits"
  [ $status = 0 ] || bug "the job gave 0, and its standby $status"
done
holds "each standby gave its job's status"
