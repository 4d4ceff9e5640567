# Class: hang
# Promise: docs/adopting.md: "If it does not work, the program goes on"
# Shows: an adoption is refused while the program is half way through a `write`. Later a signal comes, whose handler has SA_RESTART.
#   The call should return its count. It goes on waiting. Control: with no adoption (part of this case) it returns.
# Seen: with the fix of `failed-adoption-cuts-write-short`. Before it, the call ended at the refusal.
# Limit: 90
build job
touch go; [ "$(timeout 20 "$dir/job")" = stopped ] || unsure "the control failed"; rm go started
"$dir/job" >out & pid=$!
within 20 test -e started || unsure "it did not start"
sleep .5
"$ts" adopt $pid -n 2 --job-dir refused; [ $? = 125 ] || unsure "it was not refused"
sleep .5; touch go
ends 5 $pid && holds "the call returned"
kill -9 $pid; bug "the call is still waiting"
