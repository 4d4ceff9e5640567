# Class: broken-promise
# Promise: `stop`: if its checkpoint fails, or sticks for 34 s, the one before is used.
# Happens: the program has a deleted directory open, so no checkpoint can be taken. One is being tried when SIGTERM comes. The stop should give up after
#   its own 30 s. It first waits out the other's, and so lasts a minute.
# Cause: the loop that tries a checkpoint again does not look for a stop.
# Limit: 200
build program; mkdir gone
"$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 200ms -- "$dir/program" >/dev/null 2> >(cat >"$dir/err") & job=$!
within 30 grep -q waiting "$dir/err" || unsure "the job did not start"
sleep 2; kill $job
ends 50 $job || bug "the stop lasted over 50 s"
cat "$dir/err"
[ $status = 143 ] || bug "the stop gave $status"
holds "it gave up in time"
