# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `right-answer`: memory and written files return to the checkpoint together, or the job halts.
# Happens: After its checkpoint the job adds 1 to a setting in /proc/sys, here of a namespace of its own. A worker is killed. It adds 1 again, and ends with status 0.
# Cause: Files in /proc and /sys were neither rolled back nor logged.
# Control: The kill.
# Found by: a model that read the code
needs_root; needs unshare
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare --ipc bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
. "$here/turns.sh"
setting=/proc/sys/kernel/msgmax
echo 9000 >$setting || unsure "needs a writable /proc/sys"
begin 'meet one' "load $setting" 'add 1' "store $setting r+" 'meet two'
save_at one; pass one; at two
[ -n "${CONTROL:-}" ] || kill_worker
pass two; finish
[ "$(cat $setting)" = 9001 ] && holds "the addition counts once"
bug "status 0, and the setting is $(cat $setting), not 9001"
