# Class: lost-data
# Needs: root, for a tmpfs
# Promise: `beside-others`: what others have written survives a rollback, or is set aside.
# Happens: On a local disk, the job adds to its output after its checkpoint. Another process corrects a word there, and the file's length and times stay as they were,
#   as they do within one tick of the clock. Here that is a store on tmpfs. The recovery cuts the correction off, with no copy or warning.
# Control: The correction changes the file's time.
needs_root; needs unshare python3
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
. "$here/turns.sh"
mkdir ../disk; mount -t tmpfs none ../disk || unsure "needs a tmpfs"
begin 'open ../disk/out w' 'put first' 'meet one' 'put mistake' 'meet two'
save_at one; pass one; at two
python3 -c 'import mmap
with open("../disk/out", "r+b") as out, mmap.mmap(out.fileno(), 0) as table:
    table[:] = table[:].replace(b"mistake", b"correct")'
[ -z "${CONTROL:-}" ] || touch ../disk/out
kill_worker; pass two; finish
grep -qs correct ../disk/* ../job/tessellate-set-aside-* || bug "the other's write is nowhere"
holds "the other's write is kept"
