# Class: wrong answer
# Promise: as on Linux, where a `read` sees every store to a shared mapping that came before it
# Shows: read-ahead-misses-stores-told-by-a-count on tmpfs, where the other process has closed the file by then.
# Control: the native run, which is checked first.
build job
shm=$(mktemp -d -p /dev/shm) || unsure "needs /dev/shm"
trap 'rm -rf "$shm"' EXIT
cd "$shm" || unsure "cannot enter $shm"
attempt() {
  head -c 1M /dev/zero >records; head -c 8 /dev/zero | tr '\0' '\377' >counts
  "$dir/job" writer &
  found=$(timeout 90 "$@" "$dir/job"); found=$?:$found
}
attempt env; [ "$found" = 0:0 ] || unsure "it fails natively"
attempt "$ts" run --nodes 2 --
[ "$found" = 0:0 ] || bug "status and stale records: $found"
holds "no record was stale"
