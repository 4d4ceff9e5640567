# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `script-ends`: in a Slurm script, a piped run that stops, halts or is killed cancels the Slurm job.
# Happens: in a real Slurm, a script has `set -e; tessellate run -- tool | gzip >out.gz; next step`. slurmctld is down, which running jobs normally outlast, and the run gets SIGTERM.
#   About a minute later the guard leaves without a word. The next step takes 30 of 60 lines, and Slurm, once back, says COMPLETED. An outage of 30 s was too short.
# Cause: crates/hosts/src/slurm/pipeline.rs:103. `running_job` gives None if `scontrol` fails, as it does if Slurm is ending the job already. Read, and the control confirms it.
# Fix: tell the two apart, and hold the pipe until Slurm answers. Line 147 has the same mistake, and `cancel` ignores the status of `scancel`.
#   `is_in_grace_time` and `logs` also take a failure of `scontrol` for an answer.
# Control: the controller stays up.
# Repeats: 3 of 3 runs; the control holds in 3 of 3
# Found by: a model that tested pipelines under Slurm and over ssh, and wrote none of the code
# Limit: 360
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
submit "set -e; $ts run --job-dir $dir/job -- perl tool | gzip >out.gz; zcat out.gz | wc -l >count"
within 30 test -d ../waiting && within 30 checkpoint || unsure "the job did not run"
controller=$(cat "$dir/slurmctld.pid")
[ -n "${CONTROL:-}" ] || { kill "$controller" && within 30 gone "$controller"; } || unsure "the controller did not end"
kill -TERM "$(status "s['launcher_pid']")"
within 30 grep -q 'stopped at' "$dir/slurm-$id.out" || unsure "the run did not stop"
[ -n "${CONTROL:-}" ] || { within 90 test -s count; slurmctld -D >>"$dir/slurm.log" 2>&1 & }
within 60 scontrol show job $id || unsure "the controller did not come back"
await_end
[[ $ending != *COMPLETED* ]] || bug "$ending, and the next step counted $(cat count) of 60 lines"
[ ! -s count ] || bug "$ending, but the next step counted $(cat count) of 60 lines"
holds "$ending"
