# Class: lost-data
# Needs: plain use
# Promise: `scheduler-log`: an emptied log gets the earlier output again.
# Happens: A job prints its result to Slurm's log, which has a fixed name. Its script is submitted again. Slurm empties the log, and that run is refused.
#   The first job ends with 0, and the log lacks all that it had printed before. Slurm is imitated.
# Cause: Only a new launcher looked whether the log had been emptied.
# Control: The log is not emptied.
mkdir "$dir/bin"; PATH=$dir/bin:$PATH
export SLURM_JOB_ID=7 SLURM_JOB_NODELIST=n1 SLURM_CONF=$dir/slurm.conf LOG=$dir/slurm.out
touch "$SLURM_CONF"
printf '#!/bin/sh\necho "   StdOut=$LOG"\n' >"$dir/bin/scontrol"; chmod +x "$dir/bin/scontrol"
for name in srun scancel squeue sinfo; do ln -s /bin/false "$dir/bin/$name"; done
# With and without more output after that.
for last in 10000 9999; do
  rm -rf "$dir"/{job,waiting,gate}; : >"$LOG"
  script='printf "%d\n" {1..9999}; : >../waiting; until [ -e ../gate ]; do :; done; [ $0 = 9999 ] || echo $0'
  "$ts" run -n 2 --job-dir "$dir/job" -- bash -c "$script" $last >>"$LOG" 2>&1 & job=$!
  within 30 test -e ../waiting && checkpoint && within 30 grep -qx 9999 "$LOG" || unsure "nothing was released"
  [ -n "${CONTROL:-}" ] || echo "tessellate: another job is running there" >"$LOG"
  touch ../gate; ends 30 $job && [ $status = 0 ] || unsure "the job failed: $(tail -n 1 "$LOG")"
  grep -v '^tessellate: ' "$LOG" | cmp -s - <(seq $last) || bug "status 0, and the log has $(grep -cv '^tessellate: ' "$LOG") of $last lines"
done
holds "the log has the whole output"
