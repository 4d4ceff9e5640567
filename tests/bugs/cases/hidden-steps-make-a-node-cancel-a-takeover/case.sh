# Class: lost-job
# Needs: an ordinary fault
# Promise: with --no-requeue a node takes over, or else cancels the job.
# Happens: The user's profile sets SQUEUE_PARTITION, so `squeue --steps` lists nothing, with status 0, as it does for a hidden partition.
#   The script's node is lost. n2 lacks the output's directory and declines, n4 lacks the job's, and n3 takes the job over. After 80 s they cancel it.
# Found by: a model that checked what the code assumes of other software
# Limit: 330
. "$here/allocation.sh"
unmount n2 "$dir/results"; unmount n4 "$dir/shared"
sbatch() { SQUEUE_PARTITION=other command sbatch "$@"; }
submit --store "$dir/local/store"
[ -z "$(SQUEUE_PARTITION=other squeue -h --steps --jobs "$id")" ] || unsure "Slurm still lists the steps"
lose n1
within 90 grep -q "going on from" "$job_dir/standby.log" || unsure "no node took the job over"
within 40 is_over && bug "the job was cancelled after a node had taken it over"
judge
