# Class: wrong-answer
# Needs: plain use (a job whose directory is in a home directory that is near its quota)
# Promise: `child-files`: a failed write that may have been the child's halts the job.
# Happens: The undo directory keeps a deleted input of 8 MiB in the quota. A child's write fails, or a grandchild's, and its script removes the output. The job gives 0.
# Control: Output that fits beside it does not halt the job (part of this case).
. "$lib/common/childs-quota.sh"
try 0 job 0 8 'head -c 30M /dev/zero >out'
try 125 job 0 8 'head -c 46M /dev/zero >out || rm out'
try 125 job 0 8 'sh -c "(filler write 46; rm out) & wait"; true'
holds "the job halted wherever a child found no room"
