# Class: hang
# Promise: docs/children.md: a warning names a mapped file whose comparing has held calls up for 10 s
# Shows: the job holds 64 MiB of another user's file on tmpfs, so each of its calls of `access` compares them. It must say so, and how
#   to avoid that, once. Its answer is right.
# Control: none.
needs_root; needs setpriv; build job
place=$(mktemp -d -p /dev/shm) && cd "$place" || unsure "needs /dev/shm"
trap 'rm -r "$place"' EXIT
cp "$ts" "$dir/tessellate"; chmod 777 . "$dir" "$dir/state"
truncate -s 64M table; chmod 644 table
setpriv --reuid=65534 --regid=65534 --clear-groups "$dir/tessellate" run --nodes 1 -- "$dir/job" >out 2>err & job=$!
within 80 grep -q 'compares the mapped file .*/table.*use a copy' err || bug "no warning came: $(cat err)"
touch stop
ends 30 $job || unsure "the job did not end"
[ "$status:$(cat out):$(grep -c 'compares the mapped file' err)" = 0:0:1 ] || bug "status $status: $(cat out err)"
holds "it named the file once"
