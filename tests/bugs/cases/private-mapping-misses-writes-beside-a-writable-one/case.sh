# Class: wrong answer
# Promise: as on Linux, where a page of a private mapping shows the file until the program stores to that page
# Shows: a read-only private mapping keeps its old bytes after the program's own `pwrite`, if the file also has a writable private mapping.
#   The other letters check that stores stay, in a mapping that is read-only by then, or that a child has unmapped.
# Cause: once any private mapping of a file has been writable, all are taken to hold stores, so only pages that are known to be clean are dropped.
# Tried: marking the file only when a private mapping loses the right to write. That was undone, since it lost stores (race.c). `mprotect` looks at its
#   mappings before it has its turn, so it missed that another thread had just made one writable. Any fix must look again in its turn.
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
