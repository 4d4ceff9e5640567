# Class: lost job
# Promise: a job that fits is never out of memory
# Shows: a program maps a 400 MiB file shared and writable, touches two pages and punches a hole in the whole file. All of it is read into the nodes' memory.
# Control: the native run, which is checked first.
# Limit: 120
build job
[ "$(timeout 20 "$dir/job")" = '0 0' ] || unsure "it fails natively"
found=$(timeout 60 "$ts" run --nodes 2 --memory-per-node 96M -- "$dir/job")
status=$?
[ "$status:$found" = '0:0 0' ] && holds "it did as it does natively"
bug "status $status, and it read '$found'"
