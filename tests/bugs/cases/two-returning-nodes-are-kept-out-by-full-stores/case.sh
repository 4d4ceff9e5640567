# Class: broken-promise
# Needs: an ordinary fault
# Limit: 300
# Promise: disk-bounded: "All disks together need four times the heap"; returns: "A lost node that comes back is taken back"
# Happens: five stores have 4.7 times the heap between them. Two daemons are killed, and both are started again. The checkpoint that takes them back
#   borrows the disk of only one, and four disks are too few. So neither ever comes back, and no checkpoint is made again.
# Control: no node is lost.
. "$lib/common/tight-stores.sh"
start_on_tight_stores 5
if [ -z "$CONTROL" ]; then
  kill -9 "${daemons[3]}" "${daemons[4]}"
  within 60 grep -q 'began on 3' "$dir/events" || unsure "no recovery"
  start_daemon 3; start_daemon 4
fi
within 150 is_whole || bug "150 s after its nodes came back, the job has $(status "len(s['nodes'])") nodes or takes no checkpoint"
finishes
holds "the job has all its nodes, and takes checkpoints"
