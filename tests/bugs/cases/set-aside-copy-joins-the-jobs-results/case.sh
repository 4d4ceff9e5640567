# Class: wrong-answer
# Needs: an ordinary fault; root, for mounts
# Promise: a failure may cost time, but never a right answer.
# Happens: A job with no --job-dir writes over its output on a server more than is counted, and loses a node. Nobody else writes. Its last step, `cat DIR/*`, gets the output twice, with status 0.
# Cause: restore/patch.rs: `has_lost_count` asks for a copy, and `copy_aside` puts it beside the file if the job's directory is temporary. Only the program's own listings hide it. Confirmed: the binary before da30a5da holds.
# Fix: a name with a dot, or a place outside the output's directory, if nobody is known to have written.
# Control: No node is lost.
# Repeats: 6 of 6 runs; the control 0 of 2
needs_root; needs unshare mountpoint pkg-config python3
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
. "$here/turns.sh"
# shellcheck disable=SC2046
build netfs $(pkg-config --cflags --libs fuse3)
mkdir ../real ../served
"$dir/netfs" "$dir/real" "$dir/served" & server=$!
trap 'umount -l "$dir/served"; kill -9 $server' EXIT
within 10 mountpoint ../served || unsure "needs a FUSE mount"
script='sub meet { print STDERR "$_[0]\n"; select undef, undef, undef, .02 until -e "../signs/$_[0]" }
  sub put { open my $out, $_[0], "../served/out" or die; syswrite($out, $_[1]) == length $_[1] and close $out or die }
  put ">", "o" x (20 << 20); meet "one"; put "+<", "n" x (20 << 20) for 1 .. 14; meet "two";
  system "cat ../served/* | wc -c"'
mkdir ../tmp
TMPDIR=$dir/tmp "$ts" run --nodes 2 --checkpoint-every 15s -- perl -e "$script" >"$dir/out" 2>"$dir/err" & job=$!
# A job with no directory cannot be asked for a checkpoint. If it goes on from another, the case only tests less.
at one; sleep 17; pass one; at two
if [ -z "${CONTROL:-}" ]; then
  kill -9 "$(pgrep -P $job -f local-node | tail -n 1)" && within 30 grep -q 'lost node' "$dir/err" || unsure "no node was lost"
fi
pass two; finish
[ "$(cat "$dir/out")" = $((20 << 20)) ] || bug "the results have $(cat "$dir/out") bytes, not $((20 << 20)): $(ls -m ../served)"
holds "the results are as they are natively"
