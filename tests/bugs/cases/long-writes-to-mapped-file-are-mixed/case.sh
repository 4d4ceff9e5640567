# Class: wrong answer
# Promise: as on Linux, where one `write` to a file lands in one unbroken run
# Shows: threads add records of 3 MiB to a file that is also mapped, privately or shared. The records are cut into pieces, and mixed. The status is 0.
# Seen: at 482b062, and for a shared mapping at 13fc655. Control: the native run, which is checked first.
# Limit: 120
build job
[ "$(timeout 20 "$dir/job")" = '0,0,0,0,' ] || unsure "it fails natively"
found=$(timeout 60 "$ts" run --nodes 2 -- "$dir/job")
status=$?
[ "$status:$found" = '0:0,0,0,0,' ] && holds "it did as it does natively"
bug "status $status, and these many records were mixed: $found"
