# Class: broken promise
# Promise: docs/promises.md, `SlightFaultsOnlyStall`: "A short pause, a dropped connection ... lose no work"
# Shows: in a real Slurm, the TCP connection between one `srun` and its step is reset. The node is lost, and the job goes
#   back to its last checkpoint. The answer is right.
# Seen: every time. Control: it holds with CONTROL=1, where all of Tessellate's own connections are reset instead.
if [ $$ != 1 ]; then
  needs_root; needs unshare ip ss salloc /usr/sbin/{slurmd,slurmctld,munged}
  exec unshare --net --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
. "$here/slurm.sh"
build count
start_slurm 3
salloc --nodes=3 "$ts" run --job-dir "$dir/job" --job-dir-is-replicated -- "$dir/count" end >out &
job=$!
within 30 test -e waiting && checkpoint || unsure "the job did not start"

own_ends() { ss -Htnp state established | awk -v name="\"$1" 'index($0, name) { print $3 }'; }
[ "${CONTROL:-}" ] && ends=$(own_ends tessellate) || ends=$(own_ends slurmstepd | tail -n 1)
for end in $ends; do ss -HK -t state established src "$end"; done 2>/dev/null | grep -q . || unsure "this kernel has no way to reset a connection"
sleep 2
within 30 checkpoint || unsure "no checkpoint can be taken"
after=$(status "s['epoch'], len(s['nodes'])")
touch end; ends 30 $job && [ $status = 0 ] || unsure "the job did not end well"
[ "$after" = "0 3" ] || bug "the job went back to its checkpoint, and has ${after#* } of its 3 nodes"
holds "the job is still in its first epoch, on all of its nodes"
