# Class: lost-data
# Needs: an ordinary fault
# Promise: docs/failures.md: "The program's status is given only once its files are on disk."
# Happens: As `overlay-hides-a-failed-write` for a child's file, but the kernel drops all that is unused of both file systems from its cache of names, and with
#   that the layer's inode. A remount does so. Only a setting of the whole machine would drop the disk's inode too, so the case looks for the watch that keeps it.
# Found by: the model that fixed that
# Limit: 120
. "$lib/common/failing-layer.sh"
here=$here/../childs-output-on-a-failed-disk-is-confirmed build parent
failing_layer
"$ts" run --nodes 2 --job-dir job -- "$dir/parent" 'seq 2000000 >disk/out; touch waiting; until [ -e go ]; do sleep .1; done' & job=$!
within 30 test -e waiting || unsure "the job did not start"
is_watched() { grep -qs "^inotify .* ino:$(printf %x "$1") " /proc/$job/task/*/fdinfo/*; }
inode=$(stat -c %i disk/out)
within 25 is_watched "$inode" || bug "nothing keeps the child's file in the cache"
sync -f ../disk && unsure "no write failed"
mount -o remount disk; mount -o remount ../disk
is_watched "$inode" || bug "the watch has gone"
touch go
ends 50 $job || unsure "the job did not end"
[ $status = 125 ] || bug "status $status, and the child's output is not on the disk"
holds "the file stayed in the cache, and the job halted"
