# Class: lost job
# Promise: docs/capacity.md: "It stops only if the pages that have no other copy do not fit in all nodes together"
# Shows: a sparse table, of which 16 MiB are written, halts with "out of memory" on 24 MiB once its lines are lent.
#   Its keepers fill the untouched pages around those that are asked for, and the search for zeroes passes over kept pages.
# Seen: 3 of 3 at d4266ff5. Control: the same run with no lines, which is checked first.
# Limit: 150
build sparse
run() { timeout 60 "$ts" run --nodes 2 --placement spread --memory-per-node 12M --checkpoint-every never --stats "$dir/stats" --lines "$1" -- "$dir/sparse"; }
run never >/dev/null || unsure "it fails with no lines too"
run random 2>"$dir/err"
status=$?
cat "$dir/err"
if [ $status = 0 ]; then
  grep -Eq '"pages_kept": ?[1-9]' "$dir/stats" || unsure "no page was kept"
  holds "it fitted"
fi
grep -q 'out of memory' "$dir/err" || unsure "status $status"
bug "a table of 16 MiB does not fit 24 MiB"
