# Class: lost-job
# Needs: plain use
# Promise: `script-ends`: with --script-checks-status nothing is ended, so a script may act on the status, try again or submit itself.
# Happens: A Slurm script starts a helper by `(nohup bash helper &)`, and waits for it by `tail --pid`. The helper has `until RUN; do ...; done`.
#   The run stops once. The helper should try again and finish. The Slurm job is cancelled at once. A regression of c57f5305.
# Cause: guard/line.rs gives the line [run, script], without the helper, which is the run's living parent. So only the script's text is asked for a word that
#   looks at a status. Nor is the helper held: with `RUN; touch done` it makes its marker. Read, and confirmed by the control.
# Fix: Keep the run's ancestors that are still in the script's session, and put the script after them.
# Control: The script itself puts the helper in the background.
# Repeats: 6 of 6 runs; the control 0 of 2
export TESSELLATE_SCRIPT_CHECKS_STATUS=true
. "$here/stopped.sh"; needs slurmctld munged; . "$lib/common/slurm.sh"; start_slurm 1
start='nohup bash ../helper & echo $! >pid'; [ -n "${CONTROL:-}" ] || start="($start)"
printf '%s\n' '#!/bin/bash' "$start" 'touch started' 'tail --pid=$(cat pid) -f /dev/null' 'cp draft out' >../script
printf '%s\n' 'until [ -e started ]; do sleep .05; done' "until $run >draft; do touch ../go; sleep 1; done" >../helper
job=$(sbatch --parsable -o ../printed ../script) || unsure "no job"
within 40 test -d ../waiting && kill -USR1 "$(status 's["launcher_pid"]')" && within 60 has_left $job || unsure "the job did not end"
state=$(scontrol show job $job | grep -o 'JobState=[A-Z]*'); cat ../printed
seq 60 | cmp -s - out || bug "$state, and no result"
holds "$state, with the native result"
