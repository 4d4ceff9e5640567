# Class: wrong answer
# Promise: as on Linux, where a page of a private mapping shows the file until the program stores to that page
# Shows: threads on six nodes read a private mapping. After `pwrite` has returned, some of them still read the old bytes.
# Control: the native run, which is checked first.
# Limit: 120
build job
[ "$(timeout 20 "$dir/job")" = 0 ] || unsure "it fails natively"
found=$(timeout 60 "$ts" run --nodes 6 --placement spread -- "$dir/job")
[ "$?:$found" = 0:0 ] && holds "they saw every write"
bug "'$found' loads were old"
