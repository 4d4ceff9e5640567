# Class: lost job
# Promise: docs/failures.md: "If a checkpoint fails, because a disk is full for example, you get a warning. The job goes on"
# Shows: The job's directory is on a disk with little room. A child writes only to a pipe, or to another disk. The job should go on. It halts, and so does each resume.
# Control: the job halts if the child's file is on that disk, even one that has no name or that it was given open (part of this case).
# Limit: 120
needs unshare python3
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare -rm bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
here=$here/../child-clears-up-after-being-crowded-out build late
cd "$dir"; mkdir disk; mount -t tmpfs -o size=100M,mode=700 tmpfs disk || unsure "cannot mount a file system"
# try STATUS COMMAND [FILE]
try() {
  rm -rf disk/* waiting gate
  "$ts" run --nodes 2 --job-dir disk/job --checkpoint-every 1000h -- ./late gate "$2" 9>"${3:-/dev/null}" & local launcher=$!
  within 30 test -e waiting && "$ts" checkpoint disk/job || unsure "no checkpoint"
  touch gate
  ends 40 $launcher || bug "the job hangs"
  [ $status = $1 ] || bug "status $status for: $2"
}
try 0 'head -c 100M /dev/zero | wc -c >count'
[ "$(cat count)" = $((100 << 20)) ] || bug "the child counted $(cat count)"
try 125 'python3 -c "import os; f = os.open(\"disk\", os.O_TMPFILE | os.O_WRONLY); os.write(f, bytes(100 << 20))"'
try 125 'head -c 100M /dev/zero >&9' disk/out
holds "only a child that needed the room halted the job"
