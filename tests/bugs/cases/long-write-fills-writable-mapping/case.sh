# Class: lost job
# Promise: a job that fits is never out of memory
# Shows: a program maps a file shared and writable, and fills it with `write`. It touches one page of the mapping, but is halted as out of memory.
# Cause: every page that a write covers is brought in and patched (`View::fill` in linux/src/files/mapped.rs), and such pages cannot be evicted.
# Tried: nothing. To patch only touched pages, the write must stop all other threads: a page that one of them fetched meanwhile would show the new
#   bytes early, and the patch would undo a store over them (`long-write-undoes-later-stores`).
# Control: the native run, which is checked first.
# Limit: 120
build job
[ "$(timeout 20 "$dir/job")" = A ] || unsure "it fails natively"
found=$(timeout 60 "$ts" run --nodes 2 --memory-per-node 32M --checkpoint-every never -- "$dir/job")
status=$?
[ "$status:$found" = 0:A ] && holds "the pages stayed out"
bug "status $status"
