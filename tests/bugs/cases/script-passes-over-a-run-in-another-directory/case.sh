# Class: wrong-answer
# Needs: plain use
# Promise: `script-stops`: the status is never 0 while a run lies stopped.
# Happens: in a real Slurm whose nodes cannot write the user's home, a `--binary` script enters a sample's directory, and skips a step whose output is there. It is stopped, and
#   submitted again. It should give 125 and name the run. It is COMPLETED, and its next step has taken 30 of 60 lines. The warning about the home speaks only of snapshots.
# Cause: crates/tessellate/src/jobs.rs:199 looks only in the wrapper's own directory and in the state directory's list. The run's job is below its own directory. Read, and the control confirms it.
# Fix: have the wrapper keep a list of its runs' directories in its own. `is_unfinished` has the same source, so there a halted run would not stop its script either.
#   A home that the nodes do not share, or a script that sets HOME, should do the same.
# Control: the state directory can be written.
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
mkdir sample; sed -i 's#"\.\./#"../../#g' tool
echo 'set -e; cd sample; [ -s out ] || perl ../tool >out; wc -l <out >../count' >steps
[ -n "${CONTROL:-}" ] || mount --bind -o ro "$dir/state" "$dir/state" || unsure "no mount"
command="exec $ts run --binary perl -- bash steps"
submit "$command"
within 30 test -d ../waiting || unsure "the job did not run"
scancel --signal=USR1 $id; await_end
grep -q 'stopped at' "$dir/slurm-$id.out" || unsure "the run did not stop"
touch ../go
submit "$command"; await_end
[[ $ending != *COMPLETED* ]] || [ "$(cat count)" = 60 ] || bug "$ending, and the next step counted $(cat count) of 60 lines"
holds "$ending"
