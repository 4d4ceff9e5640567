# Class: lost-data
# Needs: an ordinary fault
# Promise: `only-time`: a killed node never costs a right answer. `requeued`. `output-file`: it ends up whole after the same command or a takeover.
# Happens: in a real Slurm, a script has `{ echo header; tessellate run -- a; tessellate run -- b; echo trailer; } >result`. `exec >result` and `for ...; done >result` are alike.
#   The script's node is lost during a, and the job is requeued. Slurm says COMPLETED, but the result ends with a's output. What the later steps wrote is in no file.
#   A warning says only that a new file takes the name.
# Cause: crates/rollback/src/restore/given.rs:76. If an earlier launcher may be alive, the output gets a new inode, though the script still has the old one and writes on.
#   Line 109 asks `is_written_by_parent` for the other way of getting a new inode, and this one does not. Read, and the warning confirms the branch.
# Fix: keep the inode if an ancestor has it open to write, or halt. Or copy the new file into the old inode at the end, and give that its name and offset back.
#   `--binary -- script >out`, `3>file`, `>out 2>&1`, and the same command on another machine over ssh go through the same branch.
# Control: the node is not lost.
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
# Each node is a machine, with its own processes and boot id.
slurmd() {
  cat /proc/sys/kernel/random/uuid >"$dir/boot-$3"; echo $BASHPID >"$dir/power-$3"
  exec unshare --pid --fork --mount-proc --kill-child sh -ec 'mount --bind "$0" /proc/sys/kernel/random/boot_id; slurmd "$@"; :' "$dir/boot-$3" "$@"
}
start_slurm 3
submit "set -e; { echo header; $ts run --job-dir $dir/job -- perl tool; $ts run -- seq 61 90; echo trailer; } >result"
within 30 test -d ../waiting && within 30 checkpoint || unsure "the job did not run"
if [ -z "${CONTROL:-}" ]; then
  first=$(squeue -h -j $id -o %B)
  kill -9 "$(cat "$dir/power-$first")"
  scontrol update NodeName="$first" State=DOWN Reason=lost
  within 60 eval 'scontrol show job $id | grep -q Restarts=1' || unsure "the job was not requeued"
  within 60 eval 'squeue -h -j $id -o %T | grep -q PENDING' && scontrol update JobId=$id StartTime=now
fi
touch ../go; await_end
[[ $ending != *=125 ]] || holds "it halted"
[[ $ending = *COMPLETED* ]] || unsure "$ending"
ls -la
cmp -s result <(echo header; seq 90; echo trailer) || bug "$ending, and the result has $(wc -l <result) of 92 lines; the rest is in $(grep -rlx trailer . "$dir/job" | wc -l) files"
holds "all 92 lines"
