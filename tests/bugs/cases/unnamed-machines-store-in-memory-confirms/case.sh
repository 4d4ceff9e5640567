# Class: lost-data
# Needs: plain use
# Promise: `two-machines`: a checkpoint is committed only when two machines have all of it on disk.
# Happens: Two nodes with boot ids of their own, and no `--machine`, have their `--store` on tmpfs. `checkpoint` confirms, though no disk has any of it.
# Control: The stores are on the disk, and the checkpoint must be confirmed.
# Found by: the model that mended store-in-memory-confirms-checkpoints, which a warning satisfies
needs_root; needs unshare python3
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
here=$lib/common build steps
"$ts" keygen "$dir/key" || unsure "no key"
hosts=
for n in 0 1; do
  mkdir -m 700 "$dir/s$n"
  [ -n "${CONTROL:-}" ] || mount -t tmpfs -o mode=700,size=8G tmpfs "$dir/s$n" || unsure "cannot mount"
  cat /proc/sys/kernel/random/uuid >"$dir/boot$n"
  port=$(free_port); hosts=${hosts:+$hosts,}127.0.0.1:$port
  unshare -m sh -c 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"' "$dir/boot$n" \
    "$ts" node --listen "127.0.0.1:$port" --key "$dir/key" --store "$dir/s$n/store" 2>"$dir/node" & node=$!
  within 10 eval 'grep -q listening "$dir/node" || gone $node' || unsure "node $n did not start"
  if gone $node; then
    wait $node; status=$?; cat "$dir/node"
    [ -z "${CONTROL:-}" ] && [ $status = 125 ] && grep -q 'in memory' "$dir/node" || unsure "node $n gave $status"
    holds "the store was refused"
  fi
done
"$ts" run --hosts "$hosts" --key "$dir/key" --job-dir "$dir/job" --memory-per-node 1G -- "$dir/steps" 'say one' "await $dir/end" >/dev/null 2> >(cat >"$dir/err") &
within 30 grep -qx one "$dir/err" && checkpoint || unsure "no checkpoint"
[ -n "${CONTROL:-}" ] || bug "a checkpoint was confirmed with no copy on any disk"
holds "it was confirmed on two disks"
