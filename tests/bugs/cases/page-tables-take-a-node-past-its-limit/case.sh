# Class: crash
# Needs: plain use
# Limit: 240
# Promise: `memory-budget`: by default a node stays within the limit that Slurm or a container has set.
# Happens: The first node has a limit of 600 MiB, and so a budget of 300. A sparse heap of 280 MiB takes as much again in page tables, and more in records.
#   The worker passed the limit, where the kernel would have killed it, though the other node was empty. The limit is only a file in the daemon's own
#   mount namespace, so that the worker lives to be measured.
# Control: The heap is dense.
needs_root; needs unshare; build sparse
limit=600 step=2048; [ -z "${CONTROL:-}" ] || step=4
"$ts" keygen "$dir/key" || unsure "no key"
mkdir -p "$dir/cgroup/memory"; echo $((limit << 20)) | tee "$dir/cgroup/memory.max" >"$dir/cgroup/memory/memory.limit_in_bytes"
hosts=
for i in 1 2; do
  address=127.0.0.$i:$(free_port); hosts=${hosts:+$hosts,}$address
  unshare -m sh -c 'mount --bind "$0" /sys/fs/cgroup && exec "$@"' "$dir/cgroup" \
    "$ts" node --listen "$address" --key "$dir/key" --store "$dir/s$i" --machine "m$i" --trust-store &
  within 10 bash -c "exec 3<>/dev/tcp/${address/://}" || unsure "node $i did not start"
done
"$ts" run --hosts "$hosts" --key "$dir/key" --job-dir "$dir/job" --checkpoint-every 1h --placement spread -- "$dir/sparse" 280 $step >"$dir/out" 2> >(cat >"$dir/err") & job=$!
within 180 grep -qx filled "$dir/err" || unsure "the heap was not filled: $(cat "$dir/err")"
first=$(worker 0)
size() { awk '/^(VmRSS|VmPTE)/ { sum += $2 } END { print int(sum / 1024) }' "/proc/$first/status"; }
within 20 eval '[ "$(size)" -le $limit ]' || bug "a worker whose cgroup allows $limit MiB has $(size)"
size=$(size); touch end
ends 30 $job && [ "$status $(cat "$dir/out")" = "0 right" ] || unsure "the job did not finish: $(cat "$dir/err")"
holds "the worker has $size MiB of $limit"
