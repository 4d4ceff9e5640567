# Class: wrong answer
# Promise: docs/files-and-failures.md: "The job also halts if a disk fills while a child runs"
# Shows: A checkpoint takes the room that a child's output needs. The child names its file through /proc or /dev/fd. Its write fails, and the job exits 0.
# Control: a child that writes only to /dev/null does not halt the job (part of this case).
# Limit: 120
needs unshare
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare -rm bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
here=$here/../child-clears-up-after-being-crowded-out build late
cd "$dir"; mkdir disk; mount -t tmpfs -o size=100M,mode=700 tmpfs disk || unsure "cannot mount a file system"
# try STATUS FILE
try() {
  rm -rf disk/* waiting gate; touch disk/out
  "$ts" run --nodes 2 --job-dir disk/job --checkpoint-every 1000h -- ./late gate "head -c 100M /dev/zero >$2" 9<disk/out & local launcher=$!
  within 30 test -e waiting && "$ts" checkpoint disk/job || unsure "no checkpoint"
  touch gate
  ends 40 $launcher || bug "the job hangs"
  [ $status = $1 ] || bug "status $status for $2"
}
try 125 /proc/self/cwd/disk/out
try 125 /dev/fd/9
try 0 /dev/null
holds "the job halted where its child found no room"
