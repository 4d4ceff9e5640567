# Class: lost-data
# Needs: an ordinary fault
# Promise: `beside-others`: what others append survives a rollback, or is set aside.
# Happens: A job has written all of its output to a `>` file on a server, and a worker is killed. Another machine appends a line after the rollback. The job
#   writes its own again, over that. Without the failure the line would have come after the job's.
# Control: No worker is killed.
. "$lib/common/late-line.sh"
script='$| = 1; for (qw(one two)) { print "the line $_\n"; print STDERR "$_\n"; select undef, undef, undef, .02 until -e "../signs/$_" }'
: >"$dir/err"
"$dir/no-leases" "$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- perl -e "$script" >../served/out 2>"$dir/err" & job=$!
save_at one; pass one; at two
within 10 grep -q two ../real/out || unsure "the job did not write"
rm ../signs/one; [ -n "${CONTROL:-}" ] || kill_worker
echo other >>../real/out
pass one two; succeeds
grep -qsx other ../real/out "$dir"/job/tessellate-set-aside-* || bug "status 0, and the other's line is nowhere"
holds "the other's line is kept"
