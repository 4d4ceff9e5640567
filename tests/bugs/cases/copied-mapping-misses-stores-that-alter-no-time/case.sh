# Class: wrong answer
# Promise: as on Linux, where all who map a file shared see each other's stores
# Shows: another process stores twice to a page of a large file that the program has mapped shared. Only the first store alters the file's time, and the
#   program misses the second.
# Control: the native run, which is checked first.
# Limit: 120
build job
attempt() {
  rm -f data ready go && truncate -s 1M data
  "$dir/job" store &
  local other=$!
  found=$(timeout 40 "$@" "$dir/job")
  ends 20 $other || unsure "it did not end"
}

attempt env
[ "$found" = on ] || unsure "it fails natively"
attempt "$ts" run --nodes 2 --
[ "$found" = on ] && holds "it saw the new byte"
bug "the bytes are '$found', for 'on'"
