# Class: lost data
# Promise: as on Linux, where a write happens once
# Shows: the program writes to a file that it has mapped, and never stores to the mapping. Another process reads those bytes, and writes an answer over them.
#   The program's bytes come back, and the status is 0.
# Limit: 120
build job
attempt() {
  head -c 8 /dev/zero >data
  "$dir/job" other & other=$!
  lost=$(timeout 90 "$@" "$dir/job")
  status=$?
  kill $other; wait $other
}
attempt env
[ "$status:$lost" = 0:0 ] || unsure "it fails natively"
attempt "$ts" run --nodes 2 --
[ "$status:$lost" = 0:0 ] && holds "every answer stayed"
bug "status $status, and an answer was undone"
