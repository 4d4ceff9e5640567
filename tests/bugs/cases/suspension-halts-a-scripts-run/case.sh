# Class: lost-job
# Needs: plain use
# Promise: `slurm`: a job survives pre-emption. `only-time`.
# Happens: a real Slurm suspends a `--binary` job for 16 s, as gang scheduling and PreemptMode=SUSPEND do. The launcher gives up a healthy node, "silent for 8s".
#   So all work since the last checkpoint is lost, and a program that has run a command, as here, halts with 125. Without `--binary` a suspension costs nothing.
# Cause: crates/wrap/src/lib.rs, `run`. The launcher is traced, so its SIGSTOP takes effect only when the wrapper passes it on, and the wrapper has been stopped too.
#   Only one thread waits, and the others count the suspended nodes' silence. Read, and the control fits it.
# Fix: do not trace a run once it has become a launcher, or have the launcher count no silence while one of its threads is held for a stop signal.
# Control: no `--binary`.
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
echo 'mkdir "../waiting"; system "until [ -e ../go ]; do sleep .2; done"; print "$_\n" for 1..60' >tool
binary="--binary perl"; [ -z "${CONTROL:-}" ] || binary=
submit "exec $ts run $binary -- perl tool >out"
within 30 test -d ../waiting || unsure "the job did not run"
# Whether the launcher runs on depends on which process stops first.
for _ in 1 2 3; do
  sleep 2; scontrol suspend $id || break
  sleep 16; scontrol resume $id || unsure "cannot resume"
  ! within 3 grep -q 'lost node' "$dir/slurm-$id.out" || break
done
# That is for suspended-scripts-run-never-goes-on, which is another bug.
for pid in $(ps -eo pid=,args= | awk '$2 == "tessellate" && $3 == "run" { print $1 }'); do kill -CONT $pid; done
touch ../go; await_end
! grep -q 'lost node' "$dir/slurm-$id.out" || bug "$ending: $(grep -o 'lost node.*' "$dir/slurm-$id.out")"
[[ $ending = *COMPLETED* ]] && cmp out <(seq 60) || unsure "$ending"
holds "all 60 lines, and no node was lost"
