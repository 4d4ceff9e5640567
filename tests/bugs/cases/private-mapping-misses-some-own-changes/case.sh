# Class: wrong answer
# Promise: as on Linux, where a page of a private mapping shows the file until the program stores to that page
# Shows: a page that was never stored to keeps its old bytes after the program's own `pwrite`, if the file has also had a writable private mapping;
#   and after the program's stores to a shared mapping of the file, even once they are synced. The status is 0.
# Seen: at 13fc655 and 482b062. Control: the native run, which is checked first.
# Limit: 120
build job
[ "$(timeout 20 "$dir/job")" = 'nn' ] || unsure "it fails natively"
found=$(timeout 60 "$ts" run --nodes 2 -- "$dir/job")
status=$?
[ "$status:$found" = '0:nn' ] && holds "it did as it does natively"
bug "status $status, and it read '$found', for 'nn'"
