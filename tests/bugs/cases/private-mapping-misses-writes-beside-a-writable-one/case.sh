# Class: wrong answer
# Promise: as on Linux, where a page of a private mapping shows the file until the program stores to that page
# Shows: a read-only private mapping keeps its old bytes after the program's own `pwrite`, if the file also has a writable private mapping.
#   The other letters check that stores stay, in a mapping that is read-only by then, or that a child has unmapped.
# Seen: at b3363f6. Control: the native run, which is checked first.
# Limit: 120
build job
[ "$(timeout 20 "$dir/job")" = nsnsss ] || unsure "it fails natively"
found=$(timeout 60 "$ts" run --nodes 2 -- "$dir/job")
status=$?
[ "$status:$found" = 0:nsnsss ] || bug "status $status, and it read '$found', for 'nsnsss'"
build race
found=$(timeout 30 "$ts" run --nodes 2 -- "$dir/race") || bug "status $?: $found"
holds "it did as it does natively"
