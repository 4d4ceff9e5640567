# Class: lost data
# Promise: docs/adopting.md: "What the program can tell"
# Shows: a program is adopted half way through one blocking `sendmmsg`, which returns a short count.
#   Control: with no adoption (part of this case) all of it is sent.
# Limit: 120
build job
touch go; "$dir/job" || unsure "the control failed"; rm go started
"$dir/job" >out & pid=$!
within 20 test -e started || unsure "it did not start"
sleep .5
"$ts" adopt $pid -n 2 --job-dir "$dir/job.d" 2>said &
within 40 grep -q adopted said || unsure "it was not adopted: $(cat said)"
touch go
ends 60 $pid || unsure "it did not end"
[ $status = 0 ] && holds "all of it was sent"
bug "$(cat out)"
