# Class: wrong answer
# Promise: as on Linux, where all who map a file shared see each other's stores
# Shows: another process changes a page of a large file that the program has read through a shared mapping. The program goes on seeing the old bytes.
# Control: the native run, which is checked first.
# Limit: 120
build job
attempt() {
  rm -f ready go
  printf o >data && truncate -s 1M data
  "$@" "$dir/job" >"$dir/out" &
  local job=$!
  within 40 test -e ready && printf n 1<>data && touch go && ends 40 $job || unsure "it did not end"
  found=$status:$(cat "$dir/out")
}

attempt env
[ "$found" = 0:on ] || unsure "it fails natively"
attempt "$ts" run --nodes 2 --
[ "$found" = 0:on ] && holds "it saw the new byte"
bug "the status and the bytes are '$found', for '0:on'"
