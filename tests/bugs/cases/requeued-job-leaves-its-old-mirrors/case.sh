# Class: broken promise
# Promise: docs/failures.md: "The stores are emptied when the program ends by itself."
# Shows: in a real Slurm, a job is stopped, and finishes on other nodes. The mirrors on its first nodes still hold its memory. It names them in a warning.
# Cause: while the job waits they are its second copy, so they must stay. Afterwards Slurm lets it start nothing on those nodes.
# Seen: every time. Control: it holds with CONTROL=1, where the job comes back to the same nodes.
if [ $$ != 1 ]; then
  needs_root; needs unshare ip salloc /usr/sbin/{slurmd,slurmctld,munged}
  exec unshare --net --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
here=$here/../lost-first-node-leaves-slurm-job-idle
. "$here/slurm.sh"
build count
mkdir "$dir/disks" && mount --bind "$dir/disks" /var/tmp || unsure "the nodes have no disk"
start_slurm 4
run_on() { salloc --nodes=2 --nodelist="$1" "$ts" run --job-dir "$dir/job" -- "$dir/count" "$dir/end" >>out; }
run_on n1,n2 & job=$!
within 30 test -e waiting && checkpoint || unsure "the job did not start"
kill -TERM "$(status "s['launcher_pid']")"; ends 30 $job || unsure "it did not stop"
segments() { find "$dir/disks" -name '*-node*' | grep .; }
segments || unsure "the mirrors hold nothing"
touch "$dir/end"
run_on "$([ "${CONTROL:-}" ] && echo n1,n2 || echo n3,n4)" || unsure "it did not go on"
within 60 eval '! segments' || bug "the mirrors on the first nodes still hold the job's memory"
holds "the mirrors are empty"
