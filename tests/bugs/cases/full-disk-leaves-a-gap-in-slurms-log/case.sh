# Class: wrong answer
# Promise: docs/promises.md, `OutputOnce`: standard output that is a file ends up whole
# Shows: requeue-empties-the-output-in-slurms-log, with a disk that is full for a while. If that cuts off the refilling of the log, the next try takes it
#   for done. If it keeps the copy's mark from being written, nothing is refilled. Both end with status 0 and a part of the output. Slurm is imitated.
# Control: a log that is emptied once more is refilled, and the job goes on (part of this case).
if [ -z "${IS_PRIVATE:-}" ]; then
  needs_root; needs unshare strace
  IS_PRIVATE=1 exec unshare --mount bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
mkdir "$dir"/{bin,disk}; PATH=$dir/bin:$PATH
mount -t tmpfs -o size=1m none "$dir/disk" || unsure "cannot mount"
export SLURM_JOB_ID=7 SLURM_JOB_NODELIST=n1 LOG=$dir/disk/log
printf '#!/bin/sh\necho "   StdOut=$LOG"\n' >"$dir/bin/scontrol"; chmod +x "$dir/bin/scontrol"
script='printf "%07d\n" {1..9999}; : >../waiting; until [ -e ../gate ]; do :; done; echo end'
submit() { "$ts" run -n 2 --job-dir "$dir/job" -- bash -c "$script" >>"$LOG" & job=$!; }
begin() { rm -rf "$dir"/{job,waiting,gate}; : >"$LOG"; submit; within 20 test -e ../waiting || unsure "the job did not start"; }
stop() { kill -TERM $job; ends 20 $job || unsure "the job did not stop"; touch ../gate; : >"$LOG"; }
again() { submit; ends 20 $job || unsure "the job did not end"; }
is_whole() { { printf '%07d\n' {1..9999}; echo end; } | cmp -s - "$LOG"; }

begin; stop
head -c 1000K /dev/zero >"$dir/disk/filler"; again; rm "$dir/disk/filler"
[ $status = 125 ] || unsure "the disk was not full"
again; [ $status != 0 ] || is_whole || bug "status 0, and a log whose refilling was cut off has a gap"
[ $status = 0 ] || { : >"$LOG"; again; [ $status = 0 ] && is_whole || bug "a log that was emptied once more was not refilled"; }

begin
strace -f -o /dev/null -p $job -P "$(echo "$dir"/job/undo*/logged-1)" -e inject=pwrite64:error=ENOSPC 2>"$dir/strace" &
within 20 grep -q attached "$dir/strace" || unsure "strace did not attach"
stop; again; [ $status != 0 ] || is_whole || bug "status 0, and a log whose mark could not be written lacks its start"
holds "no job ended well with a gap in its log"
