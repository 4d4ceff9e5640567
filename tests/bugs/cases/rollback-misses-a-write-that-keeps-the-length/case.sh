# Class: lost-data
# Promise: `beside-others`: what others have written stays, or is set aside.
# Happens: On a file server, another process corrects a word in the job's growing output. The job writes on, and a worker is killed. The recovery undoes the correction without a word.
# Cause: There only the length shows others' writes.
needs_root; needs bindfs unshare mountpoint
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
. "$here/turns.sh"
mkdir ../real ../served
bindfs -f -o attr_timeout=0,entry_timeout=0 ../real ../served & server=$!
trap 'kill -9 $server' EXIT
within 10 mountpoint ../served || unsure "needs a FUSE mount"
begin 'open ../served/out w' 'put mistake' 'meet one' 'put more' 'meet two'
save_at one
printf correct | dd of=../served/out conv=notrunc,fsync status=none
pass one; at two; kill_worker; pass two; finish
grep -qs correct ../served/* "$dir"/job/tessellate-set-aside-* || bug "the other's write is nowhere"
holds "it was set aside"
