# Class: lost data
# Promise: as on Linux, where a store to a shared mapping is in the file even if its process is then killed
# Shows: a forked child stores to a mapped file after the program's end, and works on until the job gets SIGTERM. The file lacks the store.
# Seen: at a41f385.
# Limit: 120
build job
"$ts" run --nodes 2 -- "$dir/job" &
job=$!
within 40 test -e stored || unsure "the child did not store"
kill -TERM $job
ends 40 $job || bug "it did not end"
# On a busy host the child may be taken for idle, and the job end by itself.
case $status:$(cat data) in 143:n | 0:n) holds "the child's store is in the file, and the status is $status" ;; esac
bug "the status and the file are '$status:$(cat data)', for '143:n'"
