# Class: lost job
# Promise: docs/promises.md, `SlightFaultsOnlyStall` and `Finishes`
# Shows: in a real Slurm, the connections of every `srun` are reset at once, as when those of the launcher's host are. The job halts
#   with "no node is left", though every machine is well. Nothing requeues it. Its checkpoint is kept.
# Seen: every time. Control: it holds with CONTROL=1, where all of Tessellate's own connections are reset instead.
if [ $$ != 1 ]; then
  needs_root; needs unshare ip ss salloc /usr/sbin/{slurmd,slurmctld,munged}
  exec unshare --net --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
. "$here/../dropped-srun-connection-loses-the-node/slurm.sh"
here=$here/../dropped-srun-connection-loses-the-node build count
start_slurm 3
salloc --nodes=3 "$ts" run --job-dir "$dir/job" --job-dir-is-replicated -- "$dir/count" end >out 2>"$dir/err" &
job=$!
within 30 test -e waiting && checkpoint || unsure "the job did not start"

[ "${CONTROL:-}" ] && name=tessellate || name=slurmstepd
ends=$(ss -Htnp state established | awk -v name="\"$name" 'index($0, name) { print $3 }')
for end in $ends; do ss -HK -t state established src "$end"; done 2>/dev/null | grep -q . || unsure "this kernel has no way to reset a connection"
sleep 2
touch end; ends 40 $job || bug "it hangs"
[ $status = 0 ] && holds "the job finished"
bug "status $status: $(grep '^tessellate:' "$dir/err" | tail -n 1)"
