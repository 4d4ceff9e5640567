# Class: broken-promise
# Needs: plain use
# Promise: `binary`: after a stop, the stopped run goes on. `keeps-saving`: a job that will take no checkpoints says so at its start.
# Happens: in a real Slurm allocation of two nodes, a `--binary` script starts its program with a clean environment, as `env -i` and Python's `env={...}` do.
#   The run uses one node and takes no checkpoint, and Tessellate says nothing. The time limit's SIGTERM kills it, and the next submission starts afresh.
# Cause: each run looks for the allocation in its own environment, which the script chose (crates/hosts/src/slurm/mod.rs:30). Finding none, crates/tessellate/src/run.rs:238
#   runs it alone. Read, and the control confirms it.
# Fix: have the wrapper hand its own environment to each run, for Tessellate's use only. PATH, SLURM_CONF, TESSELLATE_SSH, SSH_AUTH_SOCK and XDG_STATE_HOME come the same way.
# Control: `env` without `-i`.
# Repeats: 4 of 4 runs; the control holds in 3 of 3
# Found by: a model that tested pipelines under Slurm and over ssh, and wrote none of the code
# Limit: 240
if [ $$ != 1 ]; then
  needs_root; needs unshare ip perl sbatch /usr/sbin/{slurmd,slurmctld,munged}
  exec unshare --net --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
mkdir "$dir/mirrors" && chmod 1777 "$dir/mirrors" && mount --bind "$dir/mirrors" /var/tmp || unsure "no mount"
. "$lib/common/slurm.sh"
submit() {
  printf '#!/bin/bash\n#SBATCH --nodes=2 --ntasks-per-node=1 --no-kill --open-mode=append --output=%s\n%s\n' "$dir/slurm-%j.out" "$1" >"$dir/script"
  id=$("${@:2}" sbatch --parsable "$dir/script") || unsure "no job"
}
await_end() {
  within 120 has_left $id || unsure "the job did not end"
  cat "$dir/slurm-$id.out"
  ending=$(scontrol show job $id | grep -o 'JobState=[A-Z]*\| ExitCode=[0-9]*' | xargs)
}
echo '$| = 1; print "$_\n" for 1..30; mkdir "../waiting"; select undef, undef, undef, 0.01 until -e "../go"; print "$_\n" for 31..60' >tool
start_slurm 2
clear=-i; [ -z "${CONTROL:-}" ] || clear=
echo "env $clear PATH=\"\$PATH\" XDG_STATE_HOME=$dir/state perl tool >out" >steps
sed -i 's/^/warn "began\\n"; /' tool
submit "exec $ts run --binary perl -- bash steps"
within 30 eval 'test -d ../waiting || has_left $id' || unsure "the job did not run"
scancel $id; await_end
[[ $ending != *=125 ]] || holds "refused"
touch ../go
submit "exec $ts run --binary perl -- bash steps"; await_end
[[ $ending = *COMPLETED* ]] || unsure "$ending"
! grep -q '^began' "$dir/slurm-$id.out" || bug "the run started afresh; Tessellate said $(cat "$dir"/slurm-*.out | grep -c '^tessellate') lines in all"
holds "the run went on"
