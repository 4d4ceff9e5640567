# Class: hang
# Promise: docs/children.md: a job that crawls for 10 s to compare a mapped file halts, and names that
# Shows: the job holds 64 MiB of another user's file on tmpfs, so each of its calls of `access` compares them. It must say so, and how
#   to avoid that, once. With that word it goes on, and its answer is right.
# Control: none.
needs_root; needs setpriv; build job
place=$(mktemp -d -p /dev/shm) && cd "$place" || unsure "needs /dev/shm"
trap 'rm -r "$place"' EXIT
cp "$ts" "$dir/tessellate"; chmod 777 . "$dir" "$dir/state"
truncate -s 64M table; chmod 644 table
start() { setpriv --reuid=65534 --regid=65534 --clear-groups "$dir/tessellate" run --nodes 1 -- "$dir/job" >out 2>err & job=$!; }
start
ends 80 $job || bug "it crawls in silence: $(cat err)"
[ "$status:$(cat out):$(grep -c "go on with TESSELLATE_IGNORE=.*table" err)" = 125::1 ] || bug "status $status: $(cat out err)"
TESSELLATE_IGNORE=$place/table start
sleep 15; touch stop
ends 30 $job || unsure "the job did not end"
[ "$status:$(cat out)" = 0:0 ] || bug "with the word, status $status: $(cat out err)"
holds "it named the file once, and ran with that word"
