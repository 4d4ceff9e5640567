# Class: lost data
# Promise: as on Linux, where a store to a shared mapping is in the file even if its process is then killed
# Shows: a forked child stores to a mapped file after the program's end, and is killed once it has been idle. The file lacks the store.
# Seen: at 13fc655 and 482b062. Control: the native run, which is checked first.
# Limit: 120
build job
"$dir/job" && within 10 grep -q n data || unsure "it fails natively"
rm data
timeout 80 "$ts" run --nodes 2 -- "$dir/job" pause
found="$?:$(cat data)"
[ "$found" = 0:n ] && holds "the child's store is in the file"
bug "the status and the file are '$found', for '0:n'"
