# Class: wrong answer
# Promise: docs/failures.md: "A failure costs time, and never the right answer."
# Shows: The disk has room for the output or for a checkpoint. One is committed, and then a child writes the output. Nobody checks its status. The job should halt. It exits 0 with the output cut short.
# Seen: 3 of 3. Control: natively the output fits (run first, below).
# Limit: 90
needs unshare
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare -rm bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
build late
mkdir "$dir/disk"; mount -t tmpfs -o size=100M,mode=700 tmpfs "$dir/disk" && cd "$dir/disk" || unsure "cannot mount a file system"
is_whole() { [ "$(stat -c %s out)" = $((60 << 20)) ]; }
"$dir/late" / && is_whole && rm out waiting || unsure "it fails natively"
"$ts" run --nodes 2 --job-dir job --checkpoint-every 1000h -- "$dir/late" "$dir/gate" & launcher=$!
within 30 test -e waiting && "$ts" checkpoint job || unsure "no checkpoint"
touch "$dir/gate"
ends 40 $launcher || bug "the job hangs"
[ $status = 125 ] || is_whole || bug "status $status, with $(stat -c %s out) bytes of 60 MiB"
holds "status $status"
