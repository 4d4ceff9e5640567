# Class: wrong answer
# Promise: docs/promises.md, `OutputOnce`: standard output that is a file ends up whole
# Shows: a full disk cuts off the refilling of Slurm's log. At the next try the script itself writes more than is lacking, to that log or to an emptied one.
#   The log passes for whole, and the status is 0. Slurm is imitated.
# Control: after a short preamble an emptied log is refilled (part of this case).
if [ -z "${IS_PRIVATE:-}" ]; then
  needs_root; needs unshare
  IS_PRIVATE=1 exec unshare --mount bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
mkdir "$dir"/{bin,disk}; PATH=$dir/bin:$PATH
mount -t tmpfs -o size=1m none "$dir/disk" || unsure "cannot mount"
export SLURM_JOB_ID=7 SLURM_JOB_NODELIST=n1 LOG=$dir/disk/log
printf '#!/bin/sh\necho "   StdOut=$LOG"\n' >"$dir/bin/scontrol"; chmod +x "$dir/bin/scontrol"
script='printf "%07d\n" {1..9999}; : >../waiting; until [ -e ../gate ]; do :; done; echo end'
submit() { "$ts" run -n 2 --job-dir "$dir/job" -- bash -c "$script" >>"$LOG" & job=$!; }
again() { submit; ends 20 $job || unsure "the job did not end"; }
after_preamble() { yes preamble | head -n $1 >>"$LOG"; again; }
is_whole() { { printf '%07d\n' {1..9999}; echo end; } | cmp -s - <(grep -v preamble "$LOG"); }
cut_off() {
  rm -rf "$dir"/{job,waiting,gate}; : >"$LOG"; submit; within 20 test -e ../waiting || unsure "the job did not start"
  kill -TERM $job; ends 20 $job || unsure "the job did not stop"; touch ../gate; : >"$LOG"
  head -c 1000K /dev/zero >"$dir/disk/filler"; again; rm "$dir/disk/filler"
  [ $status = 125 ] || unsure "the disk was not full"
}

cut_off; : >"$LOG"; after_preamble 10000; [ $status != 0 ] || is_whole || bug "status 0, and the emptied log lacks the start"
cut_off; after_preamble 10000; [ $status != 0 ] || is_whole || bug "status 0, and the log has a gap"
[ $status = 0 ] || { : >"$LOG"; after_preamble 10; [ $status = 0 ] && is_whole || bug "the log was not refilled after a short preamble"; }
holds "no job ended well with a gap in its log"
