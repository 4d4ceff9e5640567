# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `written-behind`: a write that fails after the program was told that it succeeded halts the job.
# Happens: A server refuses a write for lack of quota, and says so at a later write. If that comes within 2 s of a checkpoint, it is made again, and succeeds.
#   So does the close. The program reads zeroes back, and exits 0.
# Cause: `Room::wait_for` (crates/origin/src/files/room.rs) takes every EDQUOT for the failure of the call that got it.
# Control: The quota.
# Found by: a model that checked the promises under load, and wrote none of the code; the case is by the model that fixed it
# Limit: 150
. "$here/over-quota.sh"
begin 0 synced
at one
checkpoint || unsure "no checkpoint"
touch one; at two
# As the kernel would in time. It leaves the news for the file's own descriptors.
sync -f "$dir/net"
touch two
judge
