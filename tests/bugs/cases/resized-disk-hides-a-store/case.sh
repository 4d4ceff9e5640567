# Class: wrong answer
# Promise: docs/failures.md: "If it finds none on a file system that holds a committed checkpoint, or files or streams that are kept for a rollback, the job halts."
# Shows: As the first part of `recovery-data-crowds-out-the-output`, but the file system's size changes after the checkpoint, as a ZFS dataset's does whenever its pool is written to.
#   The job should halt. The program is told that there is no room, and exits 0 with its output cut short.
# Seen: with the fix of that case, and at 13fc655. Control: that case.
# Limit: 90
needs unshare
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare -rm bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
here=$here/../recovery-data-crowds-out-the-output build late
mkdir "$dir/disk"; mount -t tmpfs -o size=100M,mode=700 tmpfs "$dir/disk" && cd "$dir/disk" || unsure "cannot mount a file system"
mkdir -m 700 s0 s1 "$dir/s0" "$dir/s1"; mount --bind s0 "$dir/s0"; mount --bind s1 "$dir/s1"
start_daemons 2
"$ts" run --checkpoint-every 1000h --hosts "$hosts" --key "$dir/key" --job-dir "$dir/job" -- "$dir/late" write "$dir/gate" &
launcher=$!
within 30 test -e waiting && checkpoint || unsure "no checkpoint"
mount --options-mode ignore -o remount,size=101M "$dir/disk" || unsure "cannot resize it"
touch "$dir/gate"
ends 40 $launcher || unsure "the job did not end"
[ $status = 125 ] || [ "$status:$(stat -c %s out)" = 0:$((60 << 20)) ] && holds "status $status"
bug "status $status, with $(stat -c %s out) bytes of 60 MiB"
