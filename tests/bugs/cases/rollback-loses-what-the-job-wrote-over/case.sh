# Class: lost-data
# Needs: an ordinary fault
# Promise: `no-data-loss`; docs/files-and-failures.md: if others have written an output, what it loses is first set aside.
# Happens: The job makes a mailbox file. After its checkpoint, another process writes a request there. The job reads it, and clears it by writing over it in
#   place. A worker is killed. The request is never served, and is in no file. Status 0, and no warning, though the launcher had seen and logged the other's
#   write.
# Cause: crates/rollback/src/tracker/others.rs:52 keeps others' bytes only when the job cuts the file, not when it writes over them. Read; the outcome fits
#   it.
# Fix: Keep the bytes of any range that is written over while others_wrote_in is set, or halt.
# Control: The write in place: the job empties the file first.
# Found by: a model that tested files shared with other processes, and wrote none of that code
# Repeats: 3 of 3 runs; the control holds in 2 of 2
. "$here/turns.sh"
clear='edit request 0'; [ -z "${CONTROL:-}" ] || clear='write request 0'
begin 'write request 0' 'meet one' 'load request' "$clear" 'meet two' print
save_at one
echo 7 >request
pass one; at two
kill_worker
pass two; finish
grep -rsqx 7 . "$dir/out" "$dir"/job/tessellate-set-aside-* && holds "the request is kept"
bug "status 0, and another's request was not served and is in no file"
