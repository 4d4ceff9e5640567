# Class: lost data
# Promise: as on Linux, where `mprotect` changes no content
# Shows: threads make the same page of a shared mapping writable at the same time, as a handler of SIGSEGV does. The first one's stores are lost.
# Control: the native run, which is checked first.
# Limit: 120
build job
[ "$(timeout 20 "$dir/job")" = 0 ] || unsure "it fails natively"
found=$(timeout 60 "$ts" run --nodes 2 -- "$dir/job")
[ "$?:$found" = 0:0 ] && holds "no store was lost"
bug "'$found' stores were lost"
