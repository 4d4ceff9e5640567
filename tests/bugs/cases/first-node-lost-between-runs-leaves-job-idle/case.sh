# Class: hang
# Promise: README.md: a Slurm job survives a lost node.
# Shows: in a real Slurm, a job with `--no-kill` and `--binary` loses the node with its script after one run of the program, and before the next. It stays RUNNING, and idle.
# Seen: every time. Control: it holds with CONTROL=1, which leaves out `--no-kill`.
# Limit: 150
if [ $$ != 1 ]; then
  needs_root; needs unshare ip sbatch /usr/sbin/{slurmd,slurmctld,munged}
  exec unshare --net --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
here=$here/../lost-first-node-leaves-slurm-job-idle
. "$here/slurm.sh"
build count
start_slurm 3
cat >job <<END
#!/bin/bash
#SBATCH --nodes=3 --requeue $([ "${CONTROL:-}" ] || echo --no-kill)
exec "$ts" run --job-dir "$dir/job" --job-dir-is-replicated --binary "$dir/count" -- sh -c '"$dir/count" / && touch between && sleep 100'
END
id=$(sbatch --parsable job) && within 30 test -e between && within 30 eval '! squeue -h --steps | grep tessella' || unsure "the first run did not end"
. "$here/lose.sh"
