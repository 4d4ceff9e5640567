# Class: lost job
# Promise: docs/launching.md, "Where checkpoints go".
# Shows: Four hosts with stores of their own are in two racks. No segment may have both copies in one rack, whether the racks are numbered in order,
#   are labelled in the host file, or are in the variables that Slurm gives a task.
# Limit: 120
here=$here/../disks-of-the-advised-size-hold-no-checkpoint build load
cat >"$dir/ssh" <<'END'
#!/bin/bash
while [[ $1 != *@* ]]; do shift; done
node=${1: -1}; shift
[ "$BY" != slurm ] || export SLURMD_NODENAME=n$node SLURM_TOPOLOGY_ADDR=core.leaf$((node % 2)).n$node
exec sh -c "$*"
END
chmod +x "$dir/ssh"
for setting in "order 01 23" "label 02 13" "slurm 02 13"; do
  read -r by racks <<<"$setting"
  for n in 0 1 2 3; do echo "me@n$n address=127.0.0.1 slots=1 machine=m$n $([ $by != label ] || echo domain=r$((n % 2)))"; done >"$dir/hosts"
  mkdir "$dir/$by"
  BY=$by "$ts" run --ssh "$dir/ssh" --hostfile "$dir/hosts" --store "$dir/$by" --job-dir "$dir/job" -- "$dir/load" 1 2>"$dir/$by.err" & job=$!
  within 40 grep -q loaded "$dir/$by.err" && checkpoint || unsure "no checkpoint: $(cat "$dir/$by.err")"
  for rack in $racks; do
    parts=$(basename -a "$dir/$by"/*n[$rack]/*/0-1-node? | sort -u | wc -l)
    [ "$parts" = 4 ] || bug "by $by, the rack of nodes $rack has $parts of the 4 parts"
  done
  kill -9 $job; wait $job; "$ts" remove "$dir/job"
done
holds "each rack had a copy of everything"
