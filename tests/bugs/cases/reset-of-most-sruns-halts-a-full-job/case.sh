# Class: lost job
# Promise: docs/promises.md, `Finishes`
# Shows: in a real Slurm, a heap needs two of three nodes, and the connections of two `srun` are reset. The job halts
#   with "too little memory is left", though every machine is well.
# Seen: every time.
if [ $$ != 1 ]; then
  needs_root; needs unshare ip ss salloc /usr/sbin/{slurmd,slurmctld,munged}
  exec unshare --net --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
. "$here/../dropped-srun-connection-loses-the-node/slurm.sh"
here=$here/../third-lost-worker-halts-a-full-job build heap
start_slurm 3
salloc --nodes=3 "$ts" run --job-dir "$dir/job" --job-dir-is-replicated --memory-per-node 64M -- "$dir/heap" 90 "$dir/gate" 2>"$dir/err" &
job=$!
within 30 grep -q filled "$dir/err" && checkpoint || unsure "the job did not start"

ends=$(ss -Htnp state established | awk '/"slurmstepd/ { print $3 }' | head -n 2)
for end in $ends; do ss -HK -t state established src "$end"; done 2>/dev/null | grep -q . || unsure "this kernel has no way to reset a connection"
within 30 eval '[ "$(squeue -h --steps | grep -c tessella)" != 3 ] || grep -q "lost node" "$dir/err"'
touch "$dir/gate"; ends 40 $job || bug "it hangs"
cat "$dir/err"
[ $status = 0 ] && holds "the job finished"
bug "status $status: $(grep '^tessellate:' "$dir/err" | tail -n 1)"
