# Class: hang
# Promise: docs/children.md: each access to shared memory "takes about a quarter of a millisecond"
# Shows: four threads and a forked child all draw tickets from one shared counter, and the child also stores beside it. The child hardly ever found
#   the word as it had seen it, and so kept starting again. Every ticket must be drawn once.
# Seen: at 13fc655.
# Limit: 120
[ "$(nproc)" -ge 3 ] || unsure "needs three cores"
build job -DTHREADS=4
[ "$(timeout 30 "$dir/job")" = right ] || unsure "the native run failed"
said=$(timeout 60 "$ts" run -n 1 -- "$dir/job"); status=$?
[ "$status $said" = "0 right" ] && holds "each ticket was drawn once"
bug "status $status: $said"
