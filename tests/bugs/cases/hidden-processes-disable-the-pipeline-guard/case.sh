# Class: wrong-answer
# Needs: plain use
# Promise: `script-ends`: in a Slurm script, a piped run that stops cancels the Slurm job.
# Happens: a real Slurm's nodes mount /proc with hidepid=2, as sites do to keep users apart. An ordinary user's script has `set -e; tessellate run -- tool | gzip >out.gz; next step`.
#   The time limit's warning stops the run. No guard was started, and nothing says so. The next step takes 30 of 60 lines, and Slurm says COMPLETED.
# Cause: crates/hosts/src/slurm/mod.rs:42. `line_to_script` must read the name of slurmstepd, which is root's and so hidden. It then answers "no batch script". Read, and the control confirms it.
# Fix: take the last ancestor that can be seen for the script. `post_sentries` and `script_began` use the same function, so there `--binary` has no sentries either.
#   Line 39 also turns the guard off for a script that sets its own ENVIRONMENT.
# Control: /proc hides nothing.
# Repeats: 3 of 3 runs; the control holds in 3 of 3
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
# This /proc is the case's own.
[ -n "${CONTROL:-}" ] || mount -t proc -o hidepid=2 proc /proc || unsure "no hidepid"
cp "$ts" "$dir/tessellate"; chmod 1777 "$dir"; chown nobody . "$dir/state"
submit "set -e; $dir/tessellate run -- perl tool | gzip >out.gz; zcat out.gz | wc -l >count" setpriv --reuid nobody --regid nogroup --clear-groups
within 30 test -d ../waiting || unsure "the job did not run: $(tail -n 1 "$dir/slurm-$id.out")"
scancel --signal=USR1 $id; await_end
grep -q 'stopped at' "$dir/slurm-$id.out" || unsure "the run did not stop"
[[ $ending != *COMPLETED* ]] || bug "$ending, and the next step counted $(cat count) of 60 lines"
holds "$ending"
