# Class: wrong answer
# Promise: docs/adopting.md: "If it does not work, the program goes on"
# Shows: an adoption is refused while the program is half way through a `recv` with MSG_WAITALL. Later its peer resets the connection.
#   The program sees a clean end of the stream, and takes a part for the whole. Control: with no adoption (part of this case) it is told.
# Seen: with the fix of `failed-adoption-cuts-write-short`, and not before.
# Limit: 90
build job
touch go; [ "$(timeout 20 "$dir/job")" = reset ] || unsure "the control failed"; rm go started
"$dir/job" >out & pid=$!
within 20 test -e started || unsure "it did not start"
sleep .5
"$ts" adopt $pid -n 2 --job-dir refused; [ $? = 125 ] || unsure "it was not refused"
sleep .5; touch go
ends 20 $pid || unsure "it did not end"
[ "$(cat out)" = reset ] && holds "it was told of the reset"
bug "it saw: $(cat out)"
