# Class: broken-promise
# Needs: plain use
# Promise: `script-ends`: with --script-checks-status nothing is ended, so a script may act on the status, try again or submit itself.
# Happens: in a real Slurm, a script with `pipefail` runs `tessellate run -- tool | gzip` for two samples at once, and requeues itself on 143. The time limit's warning stops both.
#   The job should be requeued. It is cancelled at once, and nothing goes on until somebody submits it again.
# Cause: crates/hosts/src/slurm/pipeline.rs:113. The first guard traces the script. The second is for another command, so it tries too, and takes the failure for a ban on ptrace.
#   Read, and the log has both guards' lines.
# Fix: let one guard watch the script for all unfinished runs, and have the others tell it of theirs. Two runs that stop or halt one after the other meet the same line.
# Control: one sample.
# Repeats: 3 of 3 runs; the control holds in 3 of 3
# Found by: a model that tested pipelines under Slurm and over ssh, and wrote none of the code
# Limit: 240
export TESSELLATE_SCRIPT_CHECKS_STATUS=true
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
samples="a b"; [ -z "${CONTROL:-}" ] || samples=a
for it in $samples; do mkdir -p $it/work; cp tool $it/work; done
submit "set -o pipefail
for it in $samples; do (cd \$it/work; $ts run -- perl tool | gzip >../out.gz) & all+=(\$!); done
for pid in \${all[@]}; do wait \$pid || status=\$?; done
if [ \"\$status\" = 143 ]; then sleep 1; scontrol requeue \$SLURM_JOB_ID; fi
exit \${status:-0}"
for it in $samples; do within 30 test -d $it/waiting || unsure "the job did not run"; done
scancel --signal=USR1 $id
is_requeued() { scontrol show job $id | grep -q Restarts=1; }
within 60 eval 'has_left $id || is_requeued' || unsure "the job did not end"
[ "$(grep -c 'stopped at' "$dir/slurm-$id.out")" = "$(wc -w <<<"$samples")" ] || unsure "the runs did not stop"
has_left $id || holds "the script requeued its job"
await_end
bug "$ending, and it was not requeued"
