# Class: lost-data
# Needs: an ordinary fault; root, for mounts
# Promise: `beside-others`, and docs/files-and-failures.md: "Without a count, on a network file system, the blocks that go back are set aside, whoever wrote them."
# Happens: The job stores to a shared mapping of its output on a server. Another process corrects a word in a page that the job never touches, and the job stores again. A recovery undoes the correction, with no copy or warning.
# Cause: restore/patch.rs: `has_lost_count` wants `Deed::Overwrote`, which tracker/others.rs notes for calls alone. Only read.
# Fix: count a writable shared mapping as written over.
# Control: No worker is lost.
# Repeats: 6 of 6 runs; the control 0 of 3
needs_root; needs unshare mountpoint pkg-config python3
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
. "$here/turns.sh"
# shellcheck disable=SC2046
build netfs $(pkg-config --cflags --libs fuse3)
mkdir ../real ../served
"$dir/netfs" "$dir/real" "$dir/served" & server=$!
trap 'umount -l "$dir/served"; kill -9 $server' EXIT
within 10 mountpoint ../served || unsure "needs a FUSE mount"
script='import mmap, os, time
def meet(sign):
    os.write(2, sign.encode() + b"\n")
    while not os.path.exists("../signs/" + sign): time.sleep(.02)
out = open("../served/out", "w+b"); out.write(b"o" * (1 << 20) + b"mistake"); out.flush()
table = mmap.mmap(out.fileno(), 0)
for sign in "one", "two", "three":
    table[0] += 1; table.flush(); meet(sign)'
"$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- /usr/bin/python3 -c "$script" >"$dir/out" 2>"$dir/err" & job=$!
save_at one; pass one; at two
printf correct | dd of=../served/out bs=1 seek=$((1 << 20)) conv=notrunc,fsync status=none
pass two; at three
grep -q correct ../real/out || unsure "the correction is not on the server"
[ -n "${CONTROL:-}" ] || kill_worker
pass three; finish
grep -qs correct ../real/* ../job/tessellate-set-aside-* || bug "the other's write is nowhere"
holds "the other's write is kept"
