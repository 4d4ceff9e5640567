# Class: wrong-answer
# Needs: a child that cannot be followed, in a home directory that is near its quota
# Promise: `child-files`: a failed write that may have been the child's halts the job.
# Happens: A checkpoint is in the quota. A child acts as a debugger, so nobody sees its write fail. Its script removes the output, and the job gives 0.
# Control: The job goes on if its user vouches for the room (part of this case).
. "$lib/common/childs-quota.sh"
export TESSELLATE_TRUST_SYNCS=1
try 125 job 8 0 'filler unseen 46; rm out'
TESSELLATE_TRUST_ROOM=1 try 0 job 8 0 'filler unseen 20'
# On a disk with no quota, a reservation can fail with nothing to show for it.
cd "$dir/server" && rm -rf job || unsure "no disk"
try 125 job 8 0 'filler unseen 0; filler fallocate 46; rm out'
# Where no child can be followed, it is said at once, and the job halts before one runs.
here=$lib/cases/untraced-script-makes-its-marker build no-ptrace
front=(no-ptrace)
try 125 job 8 0 'echo ran >>out'
grep -q "warning: this machine forbids ptrace.*TESSELLATE_TRUST_ROOM" "$dir/err" || bug "no warning at the start"
[ ! -e out ] || bug "the child has run"
TESSELLATE_TRUST_ROOM=1 no-ptrace "$ts" resume job && [ "$(cat out)" = ran ] || bug "the job does not go on"
no-ptrace "$ts" doctor 2>&1 | grep "warning.*ptrace is forbidden" || bug "doctor does not warn"
holds "the job halted unless its user vouched for the room"
