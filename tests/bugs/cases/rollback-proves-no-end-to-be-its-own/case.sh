# Class: lost-data
# Needs: root, for a tmpfs
# Promise: `beside-others`: what others have written survives a rollback, or is set aside. And a job whose files are its own leaves no copy.
# Happens: As `rollback-misses-an-undated-write-to-new-bytes`, for a new file, an appended one and standard output too, and for a new launcher.
#   The job writes from several threads, over its own bytes and beyond holes, and cuts, punches and copies.
# Limit: 200
needs_root; needs unshare python3
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
. "$here/turns.sh"
build writer -pthread
mkdir ../disk
for fault in worker launcher; do for other in no yes; do
  mount -t tmpfs none ../disk || unsure "needs a tmpfs"
  rm -rf ../signs/* ../job; seq 9999 >../disk/source; : >"$dir/err"
  "$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/writer" >../disk/out 2>"$dir/err" & job=$!
  save_at one; pass one; at two
  for name in old added new out; do
    [ $other = no ] || python3 -c 'import mmap, sys
with open("../disk/" + sys.argv[1], "r+b") as out, mmap.mmap(out.fileno(), 0) as table:
    at = table.find(b"mistake")
    table[at:at + 7] = ("fix" + sys.argv[1]).ljust(7).encode()[:7]' $name || unsure "no store"
  done
  if [ $fault = worker ]; then kill_worker; else kill_launcher; "$ts" resume "$dir/job" >>../disk/out 2>"$dir/err" & job=$!; fi
  pass two; succeeds
  copies=$(find ../disk ../job -name '*tessellate-set-aside-*')
  [ $other = yes ] || [ -z "$copies" ] || bug "the loss of a $fault has left $copies"
  for name in old adde new out; do
    [ $other = no ] || grep -qrs "fix$name" ../disk ../job/tessellate-set-aside-* || bug "the other's write to $name is nowhere, after the loss of a $fault"
  done
done; done
holds "others' writes were kept, and nothing else"
