# Class: wrong-answer
# Needs: plain use
# Promise: `drain-join`: no work is lost, and it is no rollback. `as-linux`, `direct-mapping`
# Happens: a job opens and unlinks a file that another process is still writing. A node is drained. The job should read all 100 lines.
#   It reads the 50 from before the drain, and gives 0. A small shared mapping of an unlinked file, as after shm_unlink, is parted both ways too.
# Cause: origin/src/files/saved/capture.rs:118 marks it an orphan, and each epoch makes those anew, though others have the old inode. Only read.
# Fix: a launcher that lives keeps the inode, and treats it as any file that others may write. A new one halts if others had it open.
# Control: no node is drained.
# Repeats: 3 of 3 runs; the control 0 of 3
build program
exec 5>spool; seq 50 >&5
"$ts" run -n 3 --job-dir "$dir/job" -- "$dir/program" "$dir/go" >out 5>&- & job=$!
within 30 test ! -e spool || unsure "it did not start"
[ -n "${CONTROL:-}" ] || "$ts" drain "$dir/job" 2 || unsure "the drain failed"
seq 50 >&5; touch "$dir/go"
ends 40 $job && [ $status = 0 ] || unsure "it did not finish"
[ "$(cat out)" = 100 ] && holds "it read every line"
bug "status 0, and it counted $(cat out) lines of 100"
