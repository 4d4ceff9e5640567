# Class: broken-promise
# Needs: plain use
# Promise: `as-linux`, `overnight`. A REGRESSION of 247f5312
# Happens: a program sets RLIMIT_AS to 250 GB as a safeguard, and never uses more than a few MiB. Its threads take and free a buffer of 1 MiB.
#   That takes 60 ms without the limit, or with the earlier build. It now takes 12 s on loopback, and all threads queue at the origin.
# Cause: crates/allocator/src/report.rs, `publish`, sets `quiet_until` to 0 whenever the process has a limit. So each malloc of 512 KiB or more after a free
#   calls `note_heap_growth` (crates/linux/src/memory/limits.rs), which asks the origin twice, though the heap is no larger than before. Only read.
# Fix: keep `quiet_until` at the heap's peak, as without a limit, and count the peaks. Call `ask_for_reports` only when those would pass the limit.
# Control: no limit is set.
# Repeats: 2 of 2 runs; the control 0 of 2
build job
run() { timeout 50 "$ts" run --nodes 2 --placement spread -- "$dir/job" "$@"; }
free=$(run) || unsure "it fails without a limit"
how=limit; [ -z "${CONTROL:-}" ] || how=
limited=$(run $how); status=$?
[ $status != 124 ] || bug "over 50 s under the limit, and $free ms without"
[ $status = 0 ] || unsure "status $status"
[ "$limited" -le $((10 * free + 2000)) ] || bug "$limited ms under the limit, and $free ms without"
holds "$limited ms, against $free ms"
