# Class: wrong answer
# Promise: as on Linux, where all who map a file shared see each other's stores
# Shows: as copied-mapping-misses-stores-that-alter-no-time, but the launcher cannot see the other process in /proc, as if it were another user's.
# Control: the native run, which is checked first.
# Limit: 120
needs unshare
unshare -rpf --mount-proc true || unsure "needs namespaces"
here=$here/../copied-mapping-misses-stores-that-alter-no-time
build job
data=$(mktemp -p /dev/shm) || unsure "needs /dev/shm"
trap 'rm -f "$data"' EXIT
attempt() {
  rm -f mapped ready go && printf o >"$data" && truncate -s 1M "$data"
  "$dir/job" "$data" store &
  local other=$!
  within 20 test -e mapped || unsure "it did not start"
  found=$(timeout 40 "$@" "$dir/job" "$data")
  ends 20 $other || unsure "it did not end"
}

attempt env
[ "$found" = on ] || unsure "it fails natively"
attempt unshare -rpf --mount-proc --kill-child "$ts" run --nodes 2 --
[ "$found" = on ] && holds "it saw the new byte"
bug "the bytes are '$found', for 'on'"
