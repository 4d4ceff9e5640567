# Class: lost job
# Promise: a job that fits is never out of memory
# Shows: a program reads a file through sixteen read-only shared mappings, and gives each back with MADV_PAGEOUT. Their pages stay, and the job halts.
# Limit: 120
build scan
head -c 12M /dev/zero | tr '\0' A >part
found=$(timeout 60 "$ts" run --nodes 2 --memory-per-node 64M -- "$dir/scan")
status=$?
[ "$status:$found" = 0:done ] && holds "the pages were dropped"
bug "status $status"
