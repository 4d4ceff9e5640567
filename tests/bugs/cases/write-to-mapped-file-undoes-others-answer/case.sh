# Class: lost data
# Promise: as on Linux, where a write happens once
# Shows: the program writes to a file that it has mapped, and never stores to the mapping. Another process reads those bytes, and writes an answer over them.
#   The program's bytes come back, and the status is 0.
# Limit: 120
build job
attempt() {
  head -c 8 /dev/zero >data
  "$dir/job" other & other=$!
  lost=$(timeout 90 "$@" "$dir/job" 2>"$dir/err")
  status=$?
  kill $other; wait $other
}
attempt env
[ "$status:$lost" = 0:0 ] || unsure "it fails natively"
attempt "$ts" run --nodes 2 --
[ "$status:$lost" = 0:0 ] && holds "every answer stayed"
# A copy halts the job, since the other process changes a page that it holds.
[ -n "${wide:-}" ] && [ $status = 125 ] && [ ! -e undone ] && grep -q "another process has changed" "$dir/err" && holds "it halted, and no answer was undone"
bug "status $status, and an answer was undone"
