# Class: hang
# Promise: README.md: a Slurm job survives a lost node. docs/launching.md: "If the lost node is the one that runs your script, Slurm ends or requeues the job"
# Shows: in a real Slurm, a script with `--no-kill`, as the documents advise, loses the node that runs it. Slurm 22.05 only takes that node out of the job, which
#   stays RUNNING until its time limit, with nothing in it. The checkpoint is kept.
# Seen: every time, also with TIME_OUT=1, where Slurm notices the loss by itself. Control: it holds with CONTROL=1, which leaves out `--no-kill`.
# Limit: 150
if [ $$ != 1 ]; then
  needs_root; needs unshare ip sbatch /usr/sbin/{slurmd,slurmctld,munged}
  exec unshare --net --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
. "$here/slurm.sh"
build count
start_slurm 3 "PartitionName=all Nodes=ALL Default=YES" ${TIME_OUT:+SlurmdTimeout=10}
cat >job <<END
#!/bin/bash
#SBATCH --nodes=3 --requeue --open-mode=append $([ "${CONTROL:-}" ] || echo --no-kill)
exec "$ts" run --job-dir "$dir/job" --job-dir-is-replicated -- "$dir/count" end >out
END
id=$(sbatch --parsable job) && within 30 test -e waiting && checkpoint || unsure "the job did not start"

# The machine is its slurmd, and the slurmstepds whose tasks know it by name.
parent() { ps -o ppid= -p "$1" | xargs; }
# Children go first, or the kernel would wake them as orphans, and an srun would have time to end its step.
family() { for child in $(ps -o pid= --ppid "$1"); do family "$child"; done; echo "$1"; }
first=$(squeue -h -j "$id" -o %B) lost=$(cat "$dir/slurmd-$(squeue -h -j "$id" -o %B).pid")
for pid in $(grep -lzx "SLURMD_NODENAME=$first" /proc/[0-9]*/environ 2>/dev/null | cut -d/ -f3); do
  [ "$(ps -o comm= -p "$(parent "$pid")")" != slurmstepd ] || lost+=" $(family "$(parent "$pid")")"
done
kill -STOP $lost; kill -KILL $lost
[ "${TIME_OUT:-}" ] || scontrol update NodeName="$first" State=DOWN Reason=lost
within 60 eval 'sinfo -h -n "$first" -o %T | grep ^down' || unsure "Slurm did not notice the loss"

is_over() { ! scontrol -o show job "$id" | grep 'JobState=RUNNING .* Restarts=0 '; }
within "${PATIENCE:-8}" is_over || bug "the job is still RUNNING on $(squeue -h -j "$id" -o %N), without its script"
holds "the job has ended or been requeued"
