# Class: wrong answer
# Promise: docs/adopting.md: "What the program can tell"
# Shows: a program is adopted in a large `pread` or `readv` of /dev/urandom. The call returns early, and the buffer is left half filled.
# Seen: with the fix of `adopt-cuts-random-bytes-short`, and at 13fc655.
# Limit: 120
build job
"$dir/job" >out & pid=$!
within 20 test -e started || unsure "it did not start"
sleep .2
"$ts" adopt $pid -n 2 --job-dir "$dir/job.d" 2>said &
within 40 grep -q adopted said || unsure "it was not adopted: $(cat said)"
touch go
ends 60 $pid || bug "it did not end"
[ $status = 0 ] && holds "each buffer was filled"
bug "status $status: $(cat out)"
