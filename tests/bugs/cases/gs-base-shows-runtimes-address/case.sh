# Class: wrong answer
# Promise: docs/split-pages.md: "The program cannot tell, and there is nothing to set"
# Shows: threads that falsely share a page read their GS base, which they never set. Some are given an address of the runtime's in place of zero.
# Seen: at 13fc655 and 482b062. Control: the native run, which is checked first.
# Limit: 120
build job -mfsgsbase
[ "$(nproc)" -ge 2 ] || unsure "needs two cores"
[ "$(timeout 20 "$dir/job")" = '0' ] || unsure "it fails natively"
found=$(timeout 60 "$ts" run --nodes 2 --cores-per-node 1 --placement spread -- "$dir/job")
status=$?
[ "$status:$found" = '0:0' ] && holds "it did as it does natively"
bug "status $status, and $found threads found a base that they never set"
