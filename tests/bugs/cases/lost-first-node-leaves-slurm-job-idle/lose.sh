# Loses the node that runs the script of the Slurm job $id, and gives the verdict.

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
