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
. "$here/lose.sh"
