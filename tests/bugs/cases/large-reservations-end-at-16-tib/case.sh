# Class: broken-promise
# Needs: plain use
# Promise: `as-linux`: a partial call differs only as noted ("Addresses end at 64 TiB"), and a use that cannot be honoured is named on standard error.
# Happens: A program reserves an arena of 48 GiB for each of 512 threads. mmap gives ENOMEM, in silence, after 16 TiB, though 32 TiB more are free.
# Cause: crates/protocol/src/mapping/zones.rs deals the upper half out in zones of 32 GiB. `map_anywhere` in crates/paging/src/mappings/client.rs tries only
#   the caller's zones and the commons, so a larger mapping has only the commons' 16 TiB. Read, and the control agrees.
# Fix: As a last resort, look for a gap over all zones, as `map_low` does. Warn when addresses do run out.
# Control: Each arena has 16 GiB.
# Repeats: 3 of 3 runs; the control 3 of 3
build guest
each=48; [ -z "${CONTROL:-}" ] || each=16
[ "$("$dir/guest" $each)" = 24576 ] || unsure "it fails natively too"
got=$(timeout 30 "$ts" run -n 2 -- "$dir/guest" $each) || unsure "the job failed"
[ "$got" = 24576 ] || bug "it got only $got GiB of 24576"
holds "it got 24 TiB"
