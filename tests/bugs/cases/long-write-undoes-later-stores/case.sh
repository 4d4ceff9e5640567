# Class: lost data
# Promise: as on Linux, where a store to bytes that a write has already changed comes after that write
# Shows: during a write to a mapped file, another thread touches a page for the first time, finds the new bytes, and stores over them. The write
#   then puts its bytes there again. The status is 0.
# Seen: at a41f385. Control: the native run, which is checked first, and 13fc655.
# Limit: 120
build job
"$dir/job" || unsure "it fails natively"
"$ts" run --nodes 2 -- "$dir/job" && holds "no store was undone"
bug "status $?"
