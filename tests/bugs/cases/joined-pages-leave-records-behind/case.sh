# Class: broken promise
# Promise: as in `unmapped-addresses-leak`: a worker gives back its records of addresses that have been unmapped
# Shows: pages are split, joined and unmapped, at ever new addresses. The workers grow, outside their budgets.
# Cause: at the end of its term a page is pinned to be joined, even if it has been unmapped, which leaves a record of its extent: 30 a second here.
# Tried: the parts and the policy's records, which were nearly all of it, are now given back (journal/bugs/parts-of-whole-pages-keep-their-records.md).
#   This case is too short to show that, since buffers and tables grow by 20 MB in the first 40 s. To skip the join where the node has no rights is not safe:
#   the page may only have been protected, and would stay split without counting against the limit of split pages.
# Seen: every time.
build ever-new
: >"$dir/err"
"$ts" run --nodes 2 --placement spread --split-at-random --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/ever-new" "$dir/gate" 2> >(cat >"$dir/err") &
kib() { awk '/^RssAnon/ { sum += $2 } END { print sum }' /proc/{$(worker 0),$(worker 1)}/status; }
within 60 grep -q 'rest 1' "$dir/err" || unsure "the program did not start"
before=$(kib); touch "$dir/gate.1"
within 100 grep -q 'rest 2' "$dir/err" || unsure "the program did not get to its end"
grown=$(($(kib) - before)); touch "$dir/gate.2"
[ $grown -lt 4096 ] || bug "the workers grew by $grown KiB"
holds "the workers grew by $grown KiB"
