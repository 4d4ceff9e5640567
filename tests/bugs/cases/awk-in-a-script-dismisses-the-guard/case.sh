# Class: wrong-answer
# Needs: plain use
# Promise: `only-time`, and launching's table: a shell script that never looks at a status is ended before its next step.
# Happens: A regression of 2c8ba6da, which brings back a bug of 0.2.0. A script without `set -e` has a run, then `awk '{ print NR, $0 }'`, then `rm input`.
#   The run stops. The script goes on: it publishes half an output and removes the input. Only then is the job cancelled.
# Cause: `Text::heed` in crates/hosts/src/guard/heed.rs takes any later "$0" for a script that submits itself again. Confirmed by the control.
#   Read only: so it does any later "[ ", as in `[ -d res ] || mkdir res` or `if [ -s out ]`, and "kill " or "requeue" anywhere, as in `kill $monitor`,
#   `srun --no-kill x` or `sbatch --no-requeue next`.
# Fix: Count "$0" only in a command that submits or execs, a test only if the script also submits, resumes or loops, and match whole words.
# Control: awk prints $1.
# Found by: a model that tested these fixes and wrote none of them
# Repeats: 2 of 2 runs; the control holds in 2 of 2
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
field='$0'; [ -z "${CONTROL:-}" ] || field='$1'
submit_and_stop "tessellate run -- perl tool input >out
awk '{ print NR, $field }' out >>results
rm input"
[ ! -e results ] || bug "the job is $state, but the script went on: it published \"$(xargs <results)\", and $(ls input 2>/dev/null || echo removed the input)"
holds "the job is $state, and its script took no further step"
