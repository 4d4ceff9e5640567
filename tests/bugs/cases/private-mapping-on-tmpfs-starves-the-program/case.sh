# Class: hang
# Promise: the job finishes
# Shows: a file on tmpfs is mapped privately and open to write, so once it has changed its copies are dropped at every look.
#   Over a slow link that takes longer than the time between looks, and the program never runs again.
# Control: the same run with no delay.
# Limit: 120
build job
shm=$(mktemp -d -p /dev/shm) || unsure "needs /dev/shm"
trap 'rm -rf "$shm"' EXIT
attempt() {
  rm -f ready && printf 0 >"$shm/data"
  timeout -s KILL 40 "$ts" run --nodes 2 --checkpoint-every never "$@" -- "$dir/job" "$shm/data" &
  within 40 test -e ready || unsure "it did not start"
  printf 1 1<>"$shm/data"
  wait $!
}

attempt || unsure "it fails with no delay"
attempt --link-delay 10ms || bug "status $?"
holds "it saw the change, and ended"
