# Class: wrong answer
# Promise: docs/failures.md: "A failure costs time, and never the right answer."
# Shows: The job's directory is on the disk that has its output. That has room for the output or for a checkpoint, but not for both. A checkpoint is committed, and the program
#   then writes, without checking. It should halt with its checkpoint, and finish once there is room. It exits 0 with its output cut short.
# Seen: at 13fc655. Control: natively the output fits (run first, below).
# Limit: 120
needs unshare
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare -rm bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
build late
mkdir "$dir/disk"; mount -t tmpfs -o size=100M,mode=700 tmpfs "$dir/disk" && cd "$dir/disk" || unsure "cannot mount a file system"
"$dir/late" out / && mv out "$dir/right" && rm waiting || unsure "it fails natively"
job=("$ts" run --nodes 2 --job-dir job --checkpoint-every 1000h -- "$dir/late" out "$dir/gate")
"${job[@]}" & launcher=$!
within 30 test -e waiting && "$ts" checkpoint job || unsure "no checkpoint"
touch "$dir/gate"
ends 40 $launcher || bug "the job hangs"
if [ $status = 125 ]; then
  mount --options-mode ignore -o remount,size=400M "$dir/disk" || unsure "cannot make room"
  timeout 40 "${job[@]}"; status=$?
fi
[ $status = 0 ] && cmp out "$dir/right" || bug "status $status, with $(stat -c %s out) of $(stat -c %s "$dir/right") bytes"
holds "the output is whole"
