# Class: lost-job
# Needs: plain use
# Promise: `script-ends`: with --script-checks-status nothing is ended, so a script may act on the status, try again or submit itself.
# Happens: A regression; 10ef0cda holds. The script is `said=$(tessellate run ...) || retry`, and its program closes standard output. The run stops.
#   The job is cancelled before the retry, though there is no pipeline.
# Cause: `has_closed_output` in crates/hosts/src/guard/mod.rs counts any closed pipe as a pipeline's, also one that an ancestor collects. Confirmed by the control.
# Fix: Ask `hides_status` when the pipe is closed, and keep its answer.
# Control: The program leaves its output open.
# Found by: a model that tested these fixes and wrote none of them
# Repeats: 2 of 2 runs; the control holds in 1 of 1
# Limit: 200
export TESSELLATE_SCRIPT_CHECKS_STATUS=true
if [ $$ != 1 ]; then
  needs_root; needs unshare ip perl sbatch /usr/sbin/{slurmd,slurmctld,munged}
  exec unshare --net --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
mkdir "$dir/mirrors" && chmod 1777 "$dir/mirrors" && mount --bind "$dir/mirrors" /var/tmp || unsure "no mount"
. "$lib/common/slurm.sh"
mkdir "$dir/bin"; ln -s "$ts" "$dir/bin/tessellate"; PATH=$dir/bin:$PATH
# Stops the script's run, and sets $state to how the job has ended.
submit_and_stop() {
  printf '#!/bin/bash\n#SBATCH --nodes=2 --ntasks-per-node=1 --no-kill --output=%s\n%s\n' "$dir/slurm.out" "$1" >"$dir/script"
  start_slurm 2
  id=$(sbatch --parsable "$dir/script") && within 30 test -d ../waiting || unsure "the job did not run"
  # Not the warning, after which no run starts.
  scancel --signal=TERM "$id"
  within 90 has_left "$id" || unsure "the job did not end"
  cat "$dir/slurm.out"
  grep -q 'stopped at' "$dir/slurm.out" || unsure "the run did not stop"
  state=$(scontrol show job "$id" | sed -n 's/.*JobState=\([A-Z]*\).*/\1/p')
}
close='close STDOUT;'; [ -z "${CONTROL:-}" ] || close=
echo 'print "begun\n"; '"$close"' sleep 4; mkdir "../waiting"; select undef, undef, undef, 0.01 for 1..800' >tool
submit_and_stop 'said=$(tessellate run --job-dir ../job --checkpoint-every 1s -- perl tool) || tessellate resume --output-received 0 ../job | cat'
[ "$state" = COMPLETED ] || bug "the job is $state"
holds "the script tried again, and finished"
