# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `script-stops`: the status is never 0 while a run lies stopped.
# Happens: in a real Slurm, a `--binary` script skips a step whose output is there. Its run has a checkpoint, and is killed, as at the end of KillWait.
#   The next submission begins at once on another node, as in a chain by `--dependency`. It should give 125 and name the run, as it does on the same node.
#   It is COMPLETED, and its next step has taken 30 of 60 lines.
# Cause: crates/tessellate/src/wrapper.rs:59 counts only runs that are Stopped or Halted. For 90 s, crates/launcher/src/client.rs:95 says that a dead launcher of
#   another host is running. Read, and the control confirms it.
# Fix: no run of this script can be alive once it has ended, so count every one that is unfinished. One that someone is resuming just then is missed in the same way.
# Control: the second submission has the same first node.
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
# Each node has a host name of its own.
slurmd() { exec unshare --uts sh -ec 'hostname "$0"; exec slurmd "$@"' "$3" "$@"; }
start_slurm 3
echo 'set -e; [ -s out ] || perl tool >out; wc -l <out >count' >steps
command="exec $ts run --binary perl -- bash steps"
submit "#SBATCH --nodelist=n1,n2"$'\n'"$command"
within 30 test -d ../waiting && within 30 "$ts" checkpoint .tessellate/* || unsure "the job did not run"
# As when KillWait ends before the last checkpoint does.
mapfile -t ours < <(ps -eo pid=,args= | awk '$2 ~ /tessellate/ && $3 == "run" { print $1 }')
kill -9 "${ours[@]}"; await_end
[ "$(wc -l <out)" = 30 ] || unsure "no half output"
nodes=n2,n3; [ -z "${CONTROL:-}" ] || nodes=n1,n2
touch ../go
submit "#SBATCH --nodelist=$nodes"$'\n'"$command"; await_end
[[ $ending != *COMPLETED* ]] || [ "$(cat count)" = 60 ] || bug "$ending, and the next step counted $(cat count) of 60 lines"
holds "$ending"
