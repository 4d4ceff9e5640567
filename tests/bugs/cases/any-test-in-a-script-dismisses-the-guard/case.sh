# Class: wrong-answer
# Needs: plain use
# Promise: `only-time`, and launching's table: a shell script that never looks at a status is ended before its next step.
# Happens: A regression of 2c8ba6da, which brings back a bug of 0.2.0. A script without `set -e` has a run, and then `[ -d all ] || mkdir all`.
#   The run stops. The script goes on: it publishes half an output and removes the input. Only then is the job cancelled.
# Cause: `Text::heed` in crates/hosts/src/guard/heed.rs takes any later "[ " for a look at the run's result. Confirmed by the control.
# Fix: Count a test only if the script also submits, resumes or has the run in a loop.
# Control: The script uses `mkdir -p`.
# Found by: a model that tested these fixes and wrote none of them
# Repeats: 2 of 2 runs; the control holds in 1 of 1
# Limit: 200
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
  scancel --signal=USR1 "$id"
  within 90 has_left "$id" || unsure "the job did not end"
  cat "$dir/slurm.out"
  grep -q 'stopped at' "$dir/slurm.out" || unsure "the run did not stop"
  state=$(scontrol show job "$id" | sed -n 's/.*JobState=\([A-Z]*\).*/\1/p')
}
echo sample >input
step='[ -d all ] || mkdir all'; [ -z "${CONTROL:-}" ] || step='mkdir -p all'
submit_and_stop "tessellate run -- perl tool input >out
$step
cp out all/
rm input"
[ ! -e all/out ] || bug "the job is $state, but the script went on: it published \"$(xargs <all/out)\", and $(ls input 2>/dev/null || echo removed the input)"
holds "the job is $state, and its script took no further step"
