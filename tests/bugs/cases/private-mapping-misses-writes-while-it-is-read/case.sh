# Class: wrong answer
# Promise: as on Linux, where a page of a private mapping shows the file until the program stores to that page
# Shows: a writable private mapping keeps its old bytes after the program's own `pwrite`, if another thread was fetching the page at that moment.
# Control: the native run, which is checked first.
# Limit: 120
build job
[ "$(timeout 20 "$dir/job")" = 0 ] || unsure "it fails natively"
found=$(timeout 60 "$ts" run --nodes 2 -- "$dir/job")
[ "$?:$found" = 0:0 ] && holds "it saw every write"
bug "it missed '$found' writes"
