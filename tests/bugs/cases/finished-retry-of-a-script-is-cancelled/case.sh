# Class: broken-promise
# Needs: plain use
# Promise: `script-ends`: with --script-checks-status nothing is ended, so a script may act on the status, try again or submit itself.
# Happens: a regression; 10ef0cda holds. A Slurm script has `tessellate run --binary ... || tessellate run --rerun-children --binary ...`. The first stops, and the second
#   goes on from its checkpoint and finishes. The job should be COMPLETED. It is CANCELLED with 143, so nothing that depends on it runs.
# Cause: the wrapper never calls `set_job`, so `Attempt::makes_good` in crates/overseer/src/attempt.rs compares whole command lines, options included. Read, and confirmed by the control.
# Fix: have `wrapper::run` describe its attempt by the script's identity.
# Control: the retry has no other option.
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
echo '$| = 1; print "one\n"; mkdir "../waiting"; select undef, undef, undef, 0.01 for 1..800; print "two\n"' >tool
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
option=--rerun-children; [ -z "${CONTROL:-}" ] || option=
rest="--binary perl -- sh -c 'perl tool >out'"
submit_and_stop "tessellate run $rest || tessellate run $option $rest"
[ "$(xargs <out)" = "one two" ] || unsure "the retry did not finish"
[ "$state" = COMPLETED ] || bug "the retry finished the work, and the job is $state"
holds "the job is $state"
