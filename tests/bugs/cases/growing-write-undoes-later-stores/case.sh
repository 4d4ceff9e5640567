# Class: lost data
# Promise: as on Linux, where a store to bytes that a write has already changed comes after that write
# Shows: while a write makes a mapped file longer, another thread sees from its size that a page is there, and stores to it. The write then puts its
#   bytes there again. The status is 0.
# Seen: at a41f385. Control: the native run, which is checked first.
# Limit: 120
build job
"$dir/job" || unsure "it fails natively"
"$ts" run --nodes 2 -- "$dir/job" && holds "no store was undone"
bug "status $?"
