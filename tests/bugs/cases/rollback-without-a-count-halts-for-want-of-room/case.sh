# Class: lost-data
# Needs: root, for mounts
# Promise: `beside-others`: what others have written survives a rollback, or is set aside.
# Happens: On a file server, the job writes over its output more than is counted. Another process corrects a word further on. Neither the server nor the job's directory has room for a copy. The recovery undoes the correction, where it must halt and leave the file alone, as must `resume` until there is room.
# Control: There is room.
needs_root; needs bindfs unshare mountpoint perl
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
. "$here/turns.sh"
mkdir ../real ../served ../job
mount -t tmpfs -o size=256m none ../real && mount -t tmpfs -o size=256m none ../job || unsure "needs a tmpfs"
bindfs -f -o attr_timeout=0,entry_timeout=0 ../real ../served & server=$!
trap 'kill -9 $server' EXIT
within 10 mountpoint ../served || unsure "needs a FUSE mount"
script='sub meet { print STDERR "$_[0]\n"; select undef, undef, undef, .02 until -e "../signs/$_[0]" }
  sub put { open my $out, $_[0], "../served/out" or die; syswrite($out, $_[1]) == length $_[1] and close $out or die }
  put ">", "o" x (20 << 20) . "mistake"; meet "one"; put "+<", "n" x (20 << 20) for 1 .. 14; meet "two"'
"$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- perl -e "$script" >"$dir/out" 2>"$dir/err" & job=$!
save_at one; pass one
within 120 has_said two || unsure "the program did not get to two"
printf correct | dd of=../served/out bs=1 seek=$((20 << 20)) conv=notrunc,fsync status=none
left=$(cksum <../real/out)
leave_free() { mount -o "remount,size=$(($(df -k --output=used "$1" | tail -n 1) + $2 * 1024))k" "$1" || unsure "cannot resize $1"; }
must_halt() {
  ends 120 $job || unsure "the job did not end: $(cat "$dir/err")"
  cat "$dir/err"
  [ "$(cksum <../real/out)" = "$left" ] || bug "$1 changed the file, with no copy"
  [ $status = 125 ] || bug "$1 ended with $status"
  grep -q 'make room.*tessellate resume' "$dir/err" || bug "$1 did not say how to go on"
  [ "$(ls -A ../real)" = out ] && ! ls ../job/tessellate-set-aside-* || bug "$1 left a part of a copy"
}
if [ -z "${CONTROL:-}" ]; then
  leave_free ../real 8; leave_free ../job 8
  kill_worker; pass two; must_halt "the recovery"
  resume; must_halt resume
  leave_free ../job 200
  resume
else
  kill_worker; pass two
fi
ends 120 $job || unsure "the job did not end: $(cat "$dir/err")"
cat "$dir/err"
[ $status = 0 ] || bug "with room, the job ended with $status"
grep -qs correct ../job/tessellate-set-aside-* || bug "the other's write is nowhere"
perl -e 'print "n" x (20 << 20), "mistake"' | cmp - ../real/out || bug "the output is wrong"
holds "the job halted until there was room, and the other's write is kept"
