# Class: lost job
# Promise: docs/failures.md: a store whose disk is far slower than the others is left out, and one that is as slow as they are is not.
# Shows: One of four disks writes 500 kB/s, so its share of a checkpoint takes minutes. The checkpoint must commit on the others. It waits for that disk, or fails.
#   Three jobs run at once: on standing nodes, with mirrors, and with every disk as slow, where none may be left out.
# Seen: 3 of 3 at 659e4096.
# Limit: 180
. "$here/../dead-disk-ends-all-checkpoints/disks.sh"
grep -qa ld-linux <(head -c 4096 "$ts") || unsure "needs a dynamically linked binary, to slow its disk"
build slow_sync -shared -fPIC
export LD_PRELOAD=$dir/slow_sync
try() {
  dir=$dir/$1-$3; mkdir "$dir"
  export SLOW_DISK=$2
  machines "$1" 4 2
  start "$3"
  timeout 90 "$ts" checkpoint "$dir/job" || fails "$1: no checkpoint in 90 s"
  [ "$(grep -c 'left out' "$dir/err")" = "$4" ] || fails "$1: not $4 stores were left out"
  finish
}
try standing "$dir/standing-256/s2" 256 1 & jobs=($!)
try mirrors /var/tmp/tessellate-0-me@n2 256 1 & jobs+=($!)
try standing "$dir/standing-18/s" 18 0 & jobs+=($!)
for each in "${jobs[@]}"; do wait "$each" || failure=$?; done
[ -z "${failure:-}" ] || exit "$failure"
holds "only a disk that was far slower than the others was left out"
