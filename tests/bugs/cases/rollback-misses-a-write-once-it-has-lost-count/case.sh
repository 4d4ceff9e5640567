# Class: lost-data
# Needs: root, for a FUSE mount
# Promise: `beside-others`: what others have written survives a rollback, or is set aside.
# Happens: On a file server, the job writes over a part of its output again and again, 257 MiB in all, which is more than is counted. Another process corrects a word further on. The recovery undoes the correction without a word.
# Control: The job writes over it once.
needs_root; needs bindfs unshare mountpoint perl
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
. "$here/turns.sh"
mkdir ../real ../served
bindfs -f -o attr_timeout=0,entry_timeout=0 ../real ../served & server=$!
trap 'kill -9 $server' EXIT
within 10 mountpoint ../served || unsure "needs a FUSE mount"
script='sub meet { print STDERR "$_[0]\n"; select undef, undef, undef, .02 until -e "../signs/$_[0]" }
  sub put { open my $out, $_[0], "../served/out" or die; syswrite($out, $_[1]) == length $_[1] and close $out or die }
  put ">", "o" x (1 << 20) . "mistake"; meet "one"; put "+<", "n" x (1 << 20) for 1 .. $ARGV[0]; meet "two"'
times=257; [ -z "${CONTROL:-}" ] || times=1
"$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- perl -e "$script" $times >"$dir/out" 2>"$dir/err" & job=$!
save_at one; pass one; at two
printf correct | dd of=../served/out bs=1 seek=$((1 << 20)) conv=notrunc,fsync status=none
kill_worker; pass two; finish
grep -qs correct ../served/* "$dir"/job/tessellate-set-aside-* || bug "the other's write is nowhere"
holds "the other's write is kept"
