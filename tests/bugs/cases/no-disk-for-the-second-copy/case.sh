# Class: broken promise
# Promise: docs/launching.md, "Where checkpoints go".
# Shows: Over ssh, nodes whose /tmp and /var/tmp are in memory, or too small for the memory that is asked for, have no place for the second copy. The job must be refused
#   before it starts, with both remedies, and must take checkpoints with either. If only one node lacks a disk, another keeps its copy, and its own.
#   Whoever takes the usual names there first must not stop it.
# Limit: 120
needs unshare python3
unshare -rm true || unsure "needs user namespaces"
cat >"$dir/ssh" <<END
#!/bin/bash
while [[ \$1 != *@* ]]; do shift; done
host=\$1; shift
[[ \$host = *@bare* ]] || exec sh -c "\$*"
exec unshare -cm --keep-caps sh -ec 'cd "$dir"; exec 8<"$ts"
  for place in /var/tmp /tmp; do mount -t tmpfs -o mode=1777 tmpfs \$place; done
  mkdir -p "$dir"; mount -c --bind . "$dir"; exec /proc/self/fd/8 hired-node'
END
chmod +x "$dir/ssh"
me=${dir##*.}
trap 'rm -rf {/var,}/tmp/tessellate-$UID-$me@*' EXIT
hosts() { for host; do echo "$me@$host address=127.0.0.1 machine=$host"; done >"$dir/hosts"; }
run=("$ts" run --ssh "$dir/ssh" --hostfile "$dir/hosts" --job-dir "$dir/job")
refused() {
  said=$("${run[@]}" "$@" -- mkdir started 2>&1); status=$?
  echo "$said"
  [[ $status = 125 && ! -e started && $said = *--store*--job-dir-is-replicated* ]] || bug "it was not refused with the remedies"
  rm -rf "$dir/job"
}
commits() {
  "${run[@]}" "$@" -- "$dir/waiter" "$dir/go" & job=$!
  within 30 checkpoint || bug "no checkpoint with $*"
  sleep "${quiet:-0}"; checkpoint || bug "a later checkpoint failed with $*"
  [ "$(status "s['recoveries']")" = 0 ] || bug "a healthy node was lost with $*"
  touch "$dir/go"; ends 30 $job && [ $status = 0 ] || bug "it did not finish"
  rm -r "$dir/go" "$dir/job"
}
here=$here/../both-copies-in-one-directory build waiter
hosts bare1 bare2
refused
commits --job-dir-is-replicated
mkdir "$dir/scratch"; commits --store "$dir/scratch"
hosts bare1 other; quiet=5 commits # A node that is wrongly accused is lost only after some seconds.
touch {/var,}/tmp/tessellate-$UID-$me@taken{1,2}
hosts taken1 taken2; commits
hosts one other; refused --memory-per-node 1000T
holds "it was refused at the start, and each remedy works"
