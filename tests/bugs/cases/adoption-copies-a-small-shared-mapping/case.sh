# Class: lost-job
# Needs: plain use
# Promise: `direct-mapping`: a shared mapping of up to 256 KiB is coherent with other programs. `adopt`: what cannot be carried over is named first
# Happens: a program that waits on a semaphore in a mapped file of 4 KiB is adopted without a word. Another process then posts it.
#   The program should wake. The job halts, `resume` refuses it, and the original is gone.
# Cause: origin/src/files/adopted.rs:49 makes every adopted mapping a copied one (`was_copied: true`, and no direct files). Only read.
# Fix: map it directly as `mmap` would, or refuse the adoption. SQLite's -shm file is mapped in the same way.
# Control: the job is started by `run`, and not adopted.
# Repeats: 4 of 4 runs; the control 0 of 4
build turns
head -c 4096 /dev/zero >shared
if [ -z "${CONTROL:-}" ]; then
  "$dir/turns" shared >out & pid=$!
  within 20 grep -q ready out || unsure "it did not start"
  "$ts" adopt $pid -n 2 --job-dir "$dir/job" 2>"$dir/err" &
  within 30 grep -qE 'adopted process|cannot adopt.*(shared|mapping)' "$dir/err" || unsure "it was not adopted: $(cat "$dir/err")"
else
  "$ts" run -n 2 --job-dir "$dir/job" -- "$dir/turns" shared >out 2>"$dir/err" & pid=$!
  within 30 grep -q ready out || unsure "it did not start"
fi
for _ in 1 2 3; do "$dir/turns" shared post; done
ends 40 $pid || bug "it never saw the posts"
[ $status = 0 ] && grep -q "done" out && holds "it saw the posts"
within 10 grep -q error "$dir/err"; cat "$dir/err"
timeout 30 "$ts" resume "$dir/job" >>out
bug "status $status, and resume gives $?: $(grep -v 'adopted process' "$dir/err" | head -n 1)"
