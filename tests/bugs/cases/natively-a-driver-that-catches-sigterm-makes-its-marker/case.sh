# Class: wrong-answer
# Needs: plain use
# Promise: `no-known-wrong`: a wrong answer stays among the limits only if Linux alone gives it too.
# Shows: The script of driver-that-catches-sigterm-makes-its-marker with no Tessellate, and a time limit's SIGTERM to all of the job.
#   It holds if the answer is as wrong.
. "$lib/common/catching-driver.sh"
echo "${driver//RUN/perl $dir/tool}" >"$dir/script"; submit
within 30 test -d ../waiting && kill -TERM -- -$script && ends 60 $script || unsure "the program did not stop"
again; is_half out || bug "natively the status is $status, with $(wc -l <out) of 60 lines"
holds "natively too: status 0, with $(wc -l <out) of 60 lines"
