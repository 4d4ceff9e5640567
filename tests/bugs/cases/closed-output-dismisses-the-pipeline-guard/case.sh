# Class: wrong-answer
# Needs: plain use
# Promise: `script-ends`: in a Slurm script without `pipefail`, a piped run that stops cancels the job before its next step.
# Happens: A regression; 10ef0cda holds. The script is `set -e; tessellate run ... | tee log; cat out >>results; rm input`. The program closes standard
#   output, as it would by `freopen` to a file, and a checkpoint follows. The run stops. The script publishes half a result, and removes the input.
# Cause: `close_if_delivered` in crates/streams/src/release.rs has the guard drop that pipe, and `hides_status` in crates/hosts/src/guard/family.rs
#   goes by the pipes that are left. So the guard believes that `set -e` will see the status. Read, and confirmed by the control.
# Fix: Have the guard close the pipe but remember which it was, or judge the pipeline when the run begins. Without checkpoints, `has_closed_pipe` does the same.
# Control: The program leaves its output open.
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
close='close STDOUT;'; [ -z "${CONTROL:-}" ] || close=
echo 'open F, ">out"; syswrite F, "one\n"; print "begun\n"; '"$close"' sleep 4; mkdir "../waiting";
  select undef, undef, undef, 0.01 for 1..800; syswrite F, "two\n"' >tool
echo sample >input
submit_and_stop "set -e
tessellate run --checkpoint-every 1s -- perl tool input | tee log
cat out >>results
rm input"
[ ! -e results ] || bug "the job is $state, but the script went on: it published \"$(xargs <results)\", and $(ls input 2>/dev/null || echo removed the input)"
holds "the job is $state, and its script took no further step"
