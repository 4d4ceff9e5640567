# Class: lost-data
# Needs: an ordinary fault
# Promise: `beside-others`: what others append survives a rollback, or is set aside.
# Happens: A job has written all of its output to a `>` file on a server, and a worker is killed. Another machine appends a line after the rollback. The job
#   writes its own again, over that. Without the failure the line would have come after the job's.
# Control: No worker is killed.
needs_root; needs bindfs unshare mountpoint perl
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
. "$here/turns.sh"
mkdir ../real ../served
# It remembers a file's length, as NFS does.
bindfs -f -o attr_timeout=60 ../real ../served & server=$!
trap 'kill -9 $server' EXIT
within 10 mountpoint ../served || unsure "needs a FUSE mount"
script='$| = 1; for (qw(one two three)) { print "the line $_\n"; print STDERR "$_\n"; select undef, undef, undef, .02 until -e "../signs/$_" }'
: >"$dir/err"
"$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- perl -e "$script" >../served/out 2>"$dir/err" & job=$!
save_at one; pass one two; at three
within 10 grep -q three ../real/out || unsure "the job did not write"
if [ -z "${CONTROL:-}" ]; then
  rm ../signs/two; kill_worker
  within 30 grep -q two ../real/out || unsure "the job did not write again"
fi
# The server is asked only so often.
sleep .3; echo other >>../real/out
pass two three; succeeds
grep -qsx other ../real/out "$dir"/job/tessellate-set-aside-* || bug "status 0, and the other's line is nowhere"
holds "the other's line is kept"
