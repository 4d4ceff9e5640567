# Class: broken-promise
# Needs: plain use
# Limit: 240
# Promise: disk-bounded: "All disks together need four times the heap"; keeps-saving
# Happens: four stores have 4.7 times the heap between them. One node is drained, and the other three have no room for a checkpoint. `join` of the drained
#   node needs one, and may not use that node's empty disk, since it was told in this epoch to delete what it had. So no checkpoint is made again.
# Control: no node is drained.
. "$lib/common/tight-stores.sh"
start_on_tight_stores 4
if [ -z "$CONTROL" ]; then
  "$ts" drain "$dir/job" 3 || unsure "no drain"
  is_short() { sleep 2; ! checkpoint; }
  within 60 is_short || unsure "three disks are enough"
  "$ts" join "$dir/job" "127.0.0.1:${ports[3]}" || bug "the drained node cannot join again"
fi
within 40 is_whole || bug "the job takes no checkpoint"
finishes
holds "the job has all its nodes, and takes checkpoints"
