# Class: wrong answer
# Promise: docs/adopting.md: "If it does not work, the program goes on"
# Shows: an adoption is refused while a `recv` with MSG_WAITALL has taken 100 bytes. Later its peer resets the connection.
#   The program is never told of those bytes. Control: with no adoption (part of this case) it gets them, and then the reset.
# Seen: with the fix of `failed-adoption-hides-a-reset`, and not before.
# Limit: 90
build job
touch go; [ "$(timeout 20 "$dir/job")" = "100 reset" ] || unsure "the control failed"; rm go started
"$dir/job" >out & pid=$!
within 20 test -e started || unsure "it did not start"
sleep .5
"$ts" adopt $pid -n 2 --job-dir refused; [ $? = 125 ] || unsure "it was not refused"
sleep .5; touch go
ends 20 $pid || unsure "it did not end"
[ "$(cat out)" = "100 reset" ] && holds "it got the bytes, and then the reset"
bug "it saw: $(cat out)"
