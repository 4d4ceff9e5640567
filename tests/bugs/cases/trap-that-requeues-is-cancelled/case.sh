# Class: broken-promise
# Needs: plain use
# Promise: `script-ends`: with --script-checks-status nothing is ended, so a script may act on the status, try again or submit itself.
# Happens: a regression; 10ef0cda holds. The script has the usual form for --signal=B:USR1: the run is in the background, and a trap stops it, waits for it and calls
#   `scontrol requeue`. The job should be requeued. The guard cancels it, and nothing goes on until somebody submits it again.
#   So it does with `timeout 11h tessellate run ...; [ -e finished ] || scontrol requeue $SLURM_JOB_ID`.
# Cause: `Text::heed` in crates/hosts/src/guard/heed.rs finds no word that looks at a status, and gives Heed::None. But this script has stopped the run itself. Confirmed by the control.
# Fix: take a trap with an action, `kill`, `wait PID`, `requeue`, `sbatch`, `qsub` and `bsub` for MayAct. The watch still keeps such a script from succeeding.
# Control: the trap also has `echo $?`.
# Repeats: 2 of 2 runs; the control holds in 2 of 2
# Found by: a model that tested these fixes and wrote none of them
# Limit: 200
export TESSELLATE_SCRIPT_CHECKS_STATUS=true
if [ $$ != 1 ]; then
  needs_root; needs unshare ip perl sbatch /usr/sbin/{slurmd,slurmctld,munged}
  exec unshare --net --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
mkdir "$dir/mirrors" && chmod 1777 "$dir/mirrors" && mount --bind "$dir/mirrors" /var/tmp || unsure "no mount"
. "$lib/common/slurm.sh"
mkdir "$dir/bin"; ln -s "$ts" "$dir/bin/tessellate"; PATH=$dir/bin:$PATH
echo 'mkdir "../waiting"; select undef, undef, undef, 0.01 until -e "../go"; print "done\n"' >tool
cat >"$dir/script" <<END
#!/bin/bash
#SBATCH --nodes=2 --ntasks-per-node=1 --no-kill --requeue --open-mode=append --output=$dir/slurm.out
out_of_time() {
  kill -TERM "\$pid"
  wait "\$pid"
  ${CONTROL:+echo \$?}
  scontrol requeue "\$SLURM_JOB_ID"
  exit 143
}
trap out_of_time USR1
tessellate run -- perl tool >out &
pid=\$!
wait "\$pid"
END
start_slurm 2
id=$(sbatch --parsable "$dir/script") || unsure "no job"
within 30 test -d ../waiting || unsure "the job did not run"
scancel --batch --signal=USR1 "$id"
is_requeued() { scontrol show job "$id" | grep -q Restarts=1; }
within 60 eval 'has_left $id || is_requeued' || unsure "the job did not end"
cat "$dir/slurm.out"
grep -q 'stopped at' "$dir/slurm.out" || unsure "the run did not stop"
is_requeued && holds "the script requeued its job"
bug "$(scontrol show job "$id" | grep -o 'JobState=[A-Z]*'), and it was not requeued"
