# Class: wrong answer
# Promise: docs/adopting.md: "If it does not work, the program goes on"
# Shows: an adoption is refused while a thread is half way through a `write`. Later the thread is cancelled, and its destructors do not run.
#   Control: with no adoption (part of this case) they do.
# Seen: with the fix of `failed-adoption-cuts-write-short`, and not before.
# Limit: 90
build job
touch go; [ "$(timeout 20 "$dir/job")" = destroyed ] || unsure "the control failed"; rm go started
"$dir/job" >out & pid=$!
within 20 test -e started || unsure "it did not start"
sleep .5
"$ts" adopt $pid -n 2 --job-dir refused; [ $? = 125 ] || unsure "it was not refused"
sleep .5; touch go
ends 20 $pid || bug "it did not end"
[ "$status:$(cat out)" = 0:destroyed ] && holds "the destructor ran"
bug "status $status, and the destructor did not run"
