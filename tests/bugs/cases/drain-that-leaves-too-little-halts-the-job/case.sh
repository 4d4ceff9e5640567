# Class: lost-job
# Needs: plain use
# Limit: 180
# Promise: `drain-join`, a drain is refused unless the heap fits the others.
# Happens: A heap of 520 MiB is on four nodes with budgets of 200. Others then take so much that each machine can supply only 170. A drain is accepted
#   by the old budgets, but the three that are left have too little, and the job halted. It should go on with all four.
# Control: Nothing else takes memory.
needs_root; needs unshare; build heap
"$ts" keygen "$dir/key" || unsure "no key"
# Of the same length each time, since a node may be reading it.
set_free() { printf 'MemAvailable: %8d kB\n' $(($1 << 10)) | cat - "$dir/rest" 1<>"$dir/meminfo"; }
grep -v ^MemAvailable /proc/meminfo >"$dir/rest"; set_free 400; hosts=
for i in 1 2 3 4; do
  address=127.0.0.$i:$(free_port); hosts=${hosts:+$hosts,}$address
  unshare -m sh -c 'mount --bind "$0" /proc/meminfo && exec "$@"' "$dir/meminfo" \
    "$ts" node --listen "$address" --key "$dir/key" --store "$dir/s$i" --machine "m$i" --trust-store &
  within 10 bash -c "exec 3<>/dev/tcp/${address/://}" || unsure "node $i did not start"
done
# The file does not count the job's own pages, so none must be kept.
TESSELLATE_KEEP_FROM=$((1 << 40)) "$ts" run --hosts "$hosts" --key "$dir/key" --job-dir "$dir/job" -- "$dir/heap" 520 "$dir/go" >out 2> >(cat >"$dir/err") & job=$!
within 60 grep -q filled "$dir/err" && checkpoint || unsure "no checkpoint: $(cat "$dir/err")"
[ -n "${CONTROL:-}" ] || set_free 180
said=$("$ts" drain "$dir/job" 3 2>&1); drained=$?
touch "$dir/go"
ends 90 $job || unsure "the job did not end: $(cat "$dir/err")"
cat "$dir/err" out
[ "$status" = 125 ] && grep -q 'too little memory' "$dir/err" && bug "no node was lost, and the job halted: $(tail -n 1 "$dir/err")"
[ "$status" = 0 ] || unsure "status $status"
[ -n "${CONTROL:-}" ] || [ $drained != 0 ] || bug "the drain said: $said"
holds "$said"
