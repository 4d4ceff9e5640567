# Class: wrong-answer
# Needs: plain use
# Promise: `script-ends`: in a Slurm script, a piped run that stops cancels the job.
# Happens: a way round the fix, and no regression. The script starts a step in a session of its own, as `setsid -w` and Python's start_new_session do, so as to kill it whole.
#   The run stops. The job should fail. The pipeline's reader and the next step take half an output for the whole, and the job is COMPLETED.
# Cause: `start_guard` in crates/hosts/src/guard/mod.rs takes any other session for a person's terminal or notebook, and starts no guard. Read, and confirmed by the control.
# Fix: in another session with no terminal, at least watch the script, so that it cannot end with 0. `env -i tessellate run --nodes 2 --job-dir j` has no guard either.
# Control: no `setsid`.
# Repeats: 2 of 2 runs; the control holds in 2 of 2
# Found by: a model that tested these fixes and wrote none of them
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
apart="setsid -w"; [ -z "${CONTROL:-}" ] || apart=
submit_and_stop "set -e; $apart sh -c 'tessellate run -- perl tool | sort >out'; wc -l <out >count"
[ "$state" != COMPLETED ] || bug "the job is COMPLETED, and it counted $(cat count) line of 2"
holds "the job is $state"
