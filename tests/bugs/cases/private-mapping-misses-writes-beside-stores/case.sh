# Class: wrong answer
# Promise: as on Linux, where a page of a private mapping shows the file until the program stores to that page
# Shows: a program stores to some pages of a private mapping, and then writes to the file. Pages that it never stored to keep their old bytes.
#   The status is 0.
# Seen: at 13fc655 and 482b062. Control: the native run, which is checked first.
# Limit: 120
build job
[ "$("$dir/job")" = 0 ] || unsure "it fails natively"
found=$(timeout 60 "$ts" run --nodes 2 -- "$dir/job")
status=$?
[ "$status:$found" = 0:0 ] && holds "every page was right"
bug "status $status, and $found pages were wrong"
