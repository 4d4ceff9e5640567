# Class: broken-promise
# Needs: plain use
# Promise: `as-linux`: `msync` and `fstat` are marked full. POSIX has the time updated by the msync after a store.
# Happens: A program builds an index again in place, through a shared mapping, with the same bytes as before, and calls msync. On Linux the file is then new.
#   Here it keeps its old time, so whatever compares it with its input's still takes it for out of date.
# Cause: crates/origin/src/files/mapped/calls.rs `write_mapped` writes only bytes that differ, on purpose, since it cannot tell a page that was read from one that was stored to. Read, and the control agrees.
# Fix: Say with each saved run whether it was stored to, and touch the file if so. Nearby: fstat between a changing store and its msync also gives the old time, unlike Linux.
# Control: The bytes differ.
# Repeats: 3 of 3 runs; the control 3 of 3
build guest
[ "$("$dir/guest" "$dir/native" ${CONTROL:+other})" = newer ] || unsure "on this file system a store alters no time"
out=$(timeout 30 "$ts" run -n 2 -- "$dir/guest" "$dir/index" ${CONTROL:+other}) || unsure "the job failed"
[ "$out" = newer ] || bug "the file was stored to and synced, and keeps its old time"
holds "the file's time has moved"
