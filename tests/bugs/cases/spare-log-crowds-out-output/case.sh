# Class: wrong answer
# Promise: docs/failures.md: "A failure costs time, and never the right answer."
# Shows: the job works in a home directory with little room, and its own directory is elsewhere. It deletes its input and writes its output, without a check.
#   The spare undo log has taken the room. It exits 0 with the output cut short. The fix for `lost-log-loses-what-job-first-changed` caused it.
# Limit: 120
needs unshare
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare -rm bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
build convert
mkdir "$dir/home"; mount -t tmpfs -o size=50M,mode=700 tmpfs "$dir/home" && cd "$dir/home" || unsure "cannot mount a file system"
export XDG_STATE_HOME=$dir/home/state
is_whole() { [ "$(stat -c %s out)" = $((46 << 20)) ]; }
prepare() { rm -rf out waiting "$dir"/{job,gate}; head -c 8M /dev/urandom >input; }
convert() {
  prepare
  "$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/convert" "$dir/gate" "$@" & job=$!
  within 30 test -e waiting && checkpoint || unsure "no checkpoint"
  touch "$dir/gate"
  ends 40 $job || bug "the job hangs"
}
prepare; "$dir/convert" / && is_whole || unsure "it fails natively"
convert
[ $status = 0 ] && is_whole || bug "status $status, with $(stat -c %s out) bytes of 46 MiB"
convert 'head -c 46M /dev/zero >out'
[ $status = 0 ] && is_whole || bug "status $status, with $(stat -c %s out) bytes of a child's 46 MiB"
holds "the output is whole"
