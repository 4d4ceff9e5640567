# Class: broken promise
# Promise: as in `unmapped-addresses-leak`: a worker gives back its records of addresses that have been unmapped
# Shows: pages are split, joined and unmapped, at ever new addresses. The workers grow, outside their budgets.
# Cause: `Shard::join` leaves the parts held and unpopulated, and a discard goes on to the parts only if it finds a marker.
#   Fix: discard the parts after a join, while the page is still pinned. That changes the protocol, so the simulator must try it first.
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
