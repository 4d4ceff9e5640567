# Class: wrong answer
# Promise: as on Linux, where a page of a private mapping shows the file until the program stores to that page
# Shows: a page that was never stored to keeps its old bytes after the program's own `pwrite`, if the file has also had a writable private mapping;
#   and after the program's stores to a shared mapping of the file, even once they are synced. The status is 0.
# Cause: only pages that are known to be clean can be dropped. One that was filled while it was read-only or moved by `mremap` is not, and one that
#   another thread is fetching at that moment is missed (worker/src/discard.rs). And saving a shared mapping drops nothing (linux/src/files/mapped.rs).
# Tried: marking a file only when a private mapping loses the right to write. That lost stores, and was undone
#   (private-mapping-misses-writes-beside-a-writable-one). A whole fix needs an exact record, for each page, of whether it has been stored to, which
#   must last through fetches, `mremap` and checkpoints. Stores to a shared mapping were not tried: a drop at `msync` would pass this case, but
#   Linux shows them at once. A direct store's reply could ask for a drop. Stores to a copy are not seen, so the two mappings would have to share pages.
# Seen: at 13fc655 and 482b062. Control: the native run, which is checked first.
# Limit: 120
build job
[ "$(timeout 20 "$dir/job")" = 'nn' ] || unsure "it fails natively"
found=$(timeout 60 "$ts" run --nodes 2 -- "$dir/job")
status=$?
[ "$status:$found" = '0:nn' ] && holds "it did as it does natively"
bug "status $status, and it read '$found', for 'nn'"
