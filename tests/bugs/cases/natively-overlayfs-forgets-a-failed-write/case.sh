# Class: lost-data
# Shows: `others-sync-hides-a-childs-write-error-on-overlayfs` without Tessellate. It holds if a script that syncs its file and its file system succeeds too.
. "$lib/common/failing-layer.sh"
failing_layer
sh -c 'seq 2000000 >disk/out; touch waiting; until [ -e go ]; do sleep .1; done; sync disk/out && sync -f disk' &
within 30 test -e waiting || unsure "the script did not start"
sync -f ../disk && unsure "no write failed"
sync disk/out; sync disk/out; touch go
ends 50 $! || unsure "the script did not end"
[ $status = 0 ] || bug "Linux told the script of the failure, so a job could hear of it too"
holds "Linux alone gives status 0 too"
