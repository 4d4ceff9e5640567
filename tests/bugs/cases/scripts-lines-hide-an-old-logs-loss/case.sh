# Class: lost-data
# Needs: a job of format 1
# Promise: `scheduler-log`: a Slurm log that was emptied gets the earlier output again, or the command is refused.
# Happens: As upgrade-lets-slurm-empty-the-first-output, but the requeued script first prints more than the program had. The log then has only the
#   second half of the output, and the status is 0. Slurm is imitated.
# Cause: Format 1 did not keep the output's first bytes, so only the log's length was looked at.
# Control: A log that is appended to goes on (part of this case).
old=${RELEASED:-$(dirname "$ts")/../released}/13fc655bfbb220d59cb1523639aed6794c71e98d
[ -x "$old" ] || unsure "needs scripts/build-released"
here=$lib/common build printed-halves
mkdir "$dir/bin"; printf '#!/bin/sh\necho "   StdOut=%s/log"\n' "$PWD" >"$dir/bin/scontrol"; chmod +x "$dir/bin/scontrol"
batch=(env "PATH=$dir/bin" SLURM_JOB_ID=7 SLURM_JOB_NODELIST=n1)
command=(run --nodes 2 --job-dir "$dir/job" -- "$dir/printed-halves" "$dir/gate" 3)
# attempt COMMAND: that is run between the stop and the requeue.
attempt() {
  rm -rf "$dir"/{job,gate} log
  "${batch[@]}" "$old" "${command[@]}" >log 2>&1 & job=$!
  within 20 grep -qx half log && "$old" checkpoint "$dir/job" && within 10 grep -qx 3 log || unsure "no checkpoint"
  kill $job; ends 30 $job && [ $status = 143 ] || unsure "the job did not stop"
  eval "$1"; touch "$dir/gate"; echo "loading the modules" >>log
  timeout 60 "${batch[@]}" SLURM_RESTART_COUNT=1 "$ts" "${command[@]}" >>log 2>&1; status=$?
  cat log; lines=$(grep -x '[0-9]' log | xargs)
}
attempt :
[ "$status $lines" = "0 1 2 3 4 5 6" ] || bug "status $status and lines $lines, with a log that is whole"
attempt ': >log'
[ $status = 125 ] || [ "$status $lines" = "0 1 2 3 4 5 6" ] || bug "status $status, and the log has only lines $lines"
holds "a whole log went on, and an emptied one was refused"
