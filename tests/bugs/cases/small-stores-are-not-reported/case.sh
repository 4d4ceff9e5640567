# Class: broken promise
# Promise: docs/launching.md, "Where checkpoints go".
# Shows: The job's directory, or one node's own store, is too small for the checkpoints of the memory that the program may use. That must be said at the start,
#   and the job must run. Where there is room, nothing is said.
# Limit: 120
needs unshare
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -rm bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
for disk in s0:4G s1:64M small:64M large:4G; do
  mkdir "$dir/${disk%:*}"; mount -t tmpfs -o "size=${disk#*:},mode=700" tmpfs "$dir/${disk%:*}" || unsure "cannot mount a file system"
done
export TESSELLATE_TRUST_STORE=true
start_daemons 2
me=${dir##*.}
trap 'rm -rf {/var,}/tmp/tessellate-$UID-$me@*' EXIT
printf '#!/bin/bash\nwhile [[ $1 != *@* ]]; do shift; done\nshift; exec sh -c "$*"\n' >"$dir/ssh"; chmod +x "$dir/ssh"
for host in a b; do echo "$me@$host address=127.0.0.1 machine=$host"; done >"$dir/hosts"
# says PATTERN DISK MEMORY OPTION...
says() {
  said=$("$ts" run --job-dir "$dir/$2/job" --memory-per-node "$3" "${@:4}" -- true 2>&1) || bug "it did not run with ${*:2}: $said"
  [[ $said = $1 ]] || bug "with ${*:2} it said '$said'"
  rm -rf "$dir/$2/job"
}
standing=(--hosts "$hosts" --key "$dir/key") hired=(--ssh "$dir/ssh" --hostfile "$dir/hosts")
says "*own disks have room*--store*" large 32M "${standing[@]}"
says "!(*room*)" large 12M "${standing[@]}"
says "*own disks have room*--store*" large 32M "${hired[@]}" --store "$dir/small"
says "*directory has room*--job-dir*" small 32M "${hired[@]}"
says "!(*room*)" small 12M "${hired[@]}"
says "*directory has room*--job-dir*" small 12M "${hired[@]}" --job-dir-is-replicated
holds "each small disk was reported at the start"
