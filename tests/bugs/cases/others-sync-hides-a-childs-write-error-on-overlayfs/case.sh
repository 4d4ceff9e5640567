# Class: lost-data
# Needs: a failing disk, and another process that syncs the job's file
# Promise: docs/failures.md: "The program's status is given only once its files are on disk."
# Happens: As `overlay-hides-a-failed-write` for a child's file, but another process syncs that very file first, and so uses the news up. The status is 0.
# Found by: the model that fixed that
# Limit: 90
. "$lib/common/failing-layer.sh"
here=$here/../childs-output-on-a-failed-disk-is-confirmed build parent
failing_layer
"$ts" run --nodes 2 --job-dir job -- "$dir/parent" 'seq 2000000 >disk/out; touch waiting; until [ -e go ]; do sleep .1; done' &
within 30 test -e waiting || unsure "the job did not start"
sync -f ../disk && unsure "no write failed"
sync disk/out; sync disk/out; touch go
ends 50 $! || unsure "the job did not end"
[ $status = 125 ] || bug "status $status, and the child's output is not on the disk"
holds "the job halted"
