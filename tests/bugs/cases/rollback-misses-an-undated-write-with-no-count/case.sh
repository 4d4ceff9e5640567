# Class: lost-data
# Needs: root, for a tmpfs
# Promise: `beside-others`: what others have written survives a rollback, or is set aside.
# Happens: On a local disk, the job writes over its output more than is counted. Another process corrects a word further on, and the file's times stay as they were,
#   as they do within one tick of the clock. Here that is a store on tmpfs. The recovery undoes the correction, with no copy or warning.
# Control: The job writes over so little that it is counted.
needs_root; needs unshare perl python3
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
. "$here/turns.sh"
mkdir ../disk; mount -t tmpfs none ../disk || unsure "needs a tmpfs"
script='sub meet { print STDERR "$_[0]\n"; select undef, undef, undef, .02 until -e "../signs/$_[0]" }
  sub put { open my $out, $_[0], "../disk/out" or die; syswrite($out, $_[1]) == length $_[1] and close $out or die }
  put ">", "o" x (1 << 20) . "mistake"; meet "one"; put "+<", "n" x (1 << 20) for 1 .. $ARGV[0]; meet "two"'
times=257; [ -z "${CONTROL:-}" ] || times=1
"$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- perl -e "$script" $times >"$dir/out" 2>"$dir/err" & job=$!
save_at one; pass one; at two
before=$(stat -c '%y %z' ../disk/out)
python3 -c 'import mmap
with open("../disk/out", "r+b") as out, mmap.mmap(out.fileno(), 0) as table:
    table[-7:] = table[-7:].replace(b"mistake", b"correct")'
grep -q correct ../disk/out && [ "$(stat -c '%y %z' ../disk/out)" = "$before" ] || unsure "needs a kernel that does not date such a store"
kill_worker; pass two; finish
grep -qs correct ../disk/* ../job/tessellate-set-aside-* || bug "the other's write is nowhere"
perl -e 'print "n" x (1 << 20), "mistake"' | cmp - ../disk/out || bug "the output is wrong"
holds "the other's write is kept"
