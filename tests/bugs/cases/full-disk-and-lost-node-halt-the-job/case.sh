# Class: lost job
# Promise: docs/failures.md, which lists when a job halts.
# Shows: Of three nodes, one's disk is filled by someone else, and another is lost. A copy of everything is left, and two nodes. The job should go on with both, and commit again once there is room.
# Limit: 120
needs unshare python3
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -rm bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
here=$here/../both-copies-in-one-directory build waiter
mkdir "$dir/s1"; mount -t tmpfs -o size=32M,mode=700 tmpfs "$dir/s1" || unsure "cannot mount a file system"
start_daemons 3
"$ts" run --hosts "$hosts" --key "$dir/key" --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/waiter" "$dir/go" & job=$!
within 30 checkpoint || unsure "no checkpoint was taken"
# Again, since a draft may have held a block at that moment.
for round in 1 2 3; do cat /dev/zero >>"$dir/s1/filler" 2>/dev/null; sleep .1; done
kill -9 "${daemons[2]}"
has_two_nodes() { [ "$(status "s['state'], len(s['nodes'])")" = "running 2" ]; }
within 40 eval 'has_two_nodes || gone $job'
has_two_nodes || bug "it did not go on with the two nodes that are left"
rm "$dir/s1/filler"
within 30 checkpoint || bug "it took no checkpoint once there was room"
touch "$dir/go"
ends 30 $job && [ $status = 0 ] || bug "it did not finish"
holds "it went on"
