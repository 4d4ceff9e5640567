# Class: wrong-answer
# Needs: plain use
# Promise: `scheduler-log`: a Slurm log that was emptied gets the earlier output again, or the command is refused. `upgrade-same-command`: a requeue goes on.
#   docs/upgrading.md lists what format 1 did not note, and this is not there.
# Happens: The release of format 1 runs a program that prints its result to Slurm's log, and is stopped. Slurm requeues the job and empties the log, and this
#   release goes on. The log has only the second half, with no warning, and the status is 0. Slurm is imitated. Format 2 gets all of it.
# Cause: Format 1 kept no transcript. `refill` (crates/streams/src/transcript.rs:68) takes a missing mark to mean that nothing lacks, although `end` says that
#   bytes were released. Read, and the control fits. By reading, it does the same when undo-*/logged-1 has gone, or its head is damaged.
# Fix: If bytes were released and there is no mark at all, count them as lacking, unless the log is long enough to have them.
# Control: CONTROL=1 appends to the log, as with --open-mode=append.
# Found by: a model that tested backups, restores and upgrades, and wrote none of the code
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
old=${RELEASED:-$(dirname "$ts")/../released}/13fc655bfbb220d59cb1523639aed6794c71e98d
[ -x "$old" ] || unsure "needs scripts/build-released"
here=$lib/common build printed-halves
mkdir "$dir/bin"; printf '#!/bin/sh\necho "   StdOut=%s/log"\n' "$PWD" >"$dir/bin/scontrol"; chmod +x "$dir/bin/scontrol"
batch=(env "PATH=$dir/bin" SLURM_JOB_ID=7 SLURM_JOB_NODELIST=n1)
command=(run --nodes 2 --job-dir "$dir/job" -- "$dir/printed-halves" "$dir/gate" 3)
"${batch[@]}" "$old" "${command[@]}" >log 2>&1 & job=$!
within 20 grep -qx half log && "$old" checkpoint "$dir/job" && within 10 grep -qx 3 log || unsure "no checkpoint"
kill $job; ends 30 $job && [ $status = 143 ] || unsure "the job did not stop"
[ -n "${CONTROL:-}" ] || : >log
touch "$dir/gate"
timeout 60 "${batch[@]}" SLURM_RESTART_COUNT=1 "$ts" "${command[@]}" >>log 2>&1; status=$?
cat log; lines=$(grep -x '[0-9]' log | xargs)
[ $status != 125 ] || holds "it was refused"
[ "$status $lines" = "0 1 2 3 4 5 6" ] || bug "status $status, and the log has only lines $lines"
holds "the log is whole"
