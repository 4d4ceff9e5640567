# Class: lost job
# Promise: docs/promises.md: "The same command then goes on from the last committed checkpoint"
# Shows: In a real Slurm, a batch script copies a database to another file system before it starts the job. After a requeue the program opens that copy
#   for update, and is halted, as if the job's directory were from a snapshot.
# Control: it holds with CONTROL=1, where the copy is beside the job's directory.
# Limit: 150
if [ $$ != 1 ]; then
  needs_root; needs unshare ip sbatch /usr/sbin/{slurmd,slurmctld,munged}
  exec unshare --net --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
. "$here/slurm.sh"
. "$lib/twice/lib.sh"
mkdir fast; [ -n "${CONTROL:-}" ] || mount -t tmpfs tmpfs fast || unsure "cannot mount a tmpfs"
start_slurm 2
echo data >database
export STEPS=$'wait gate\nupdate fast/database'
cat >job <<END
#!/bin/bash
#SBATCH --nodes=2 --ntasks-per-node=1 --requeue --open-mode=append --output=log
cp database fast
exec "$ts" run -- "$dir/steps" >result
END
id=$(sbatch --parsable job) && within 30 grep -q waiting log || unsure "the job did not start"
within 20 "$ts" checkpoint .tessellate/* || unsure "the job took no checkpoint"
scontrol requeuehold $id
within 40 eval '[ "$(squeue -h -j $id -o %T)" = PENDING ]' || unsure "the job did not stop"
touch gate; scontrol release $id
within 60 has_left $id || unsure "the job did not end"
cat log
grep -q 'going on from' log || unsure "the job had no checkpoint"
[ "$(cat result)" = data ] || bug "the job ended with $(scontrol show job $id | grep -o ' ExitCode=[0-9]*')"
holds "the job went on"
