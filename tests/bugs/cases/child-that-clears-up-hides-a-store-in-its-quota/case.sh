# Class: wrong-answer
# Needs: plain use (a store in a home directory that is near its quota)
# Promise: `child-files`: a failed write that may have been the child's halts the job.
# Happens: Only a store is in the quota, with a checkpoint of 8 MiB. A child's write fails or is cut short, and its script removes the output. The job gives 0.
# Control: Output that fits beside it does not halt the job (part of this case).
. "$lib/common/childs-quota.sh"
mkdir -m 700 store "$dir/s0"; mount --bind store "$dir/s0" || unsure "cannot mount"
start_daemons 2
nodes=(--hosts "$hosts" --key "$dir/key")
try 0 "$dir/job" 8 0 'filler sendfile 20'
for how in write writev sendfile; do
  try 125 "$dir/job-$how" 8 0 "filler $how 46; rm out"
  "$ts" remove "$dir/job-$how" || unsure "cannot remove the job"
done
holds "the job halted wherever a child found no room"
