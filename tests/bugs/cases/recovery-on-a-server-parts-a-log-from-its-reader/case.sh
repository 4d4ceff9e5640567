# Class: wrong-answer
# Needs: root, for a FUSE mount
# Promise: `only-time`.
# Happens: A job appends to a file on a server, and another process has it open to read. A node is lost, and the recovery gives the file a new inode.
#   The reader gets a part of the lines and a clean end, and the job ends with status 0.
# Control: No node is lost.
. "$lib/common/late-line.sh"
script='open LOG, ">>../served/out" or die;
  for (qw(one two three)) { syswrite LOG, "$_\n"; print STDERR "$_\n"; select undef, undef, undef, .02 until -e "../signs/$_" }'
echo header >../served/out; : >"$dir/err"
exec 4<../real/out
"$dir/no-leases" "$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- perl -e "$script" >/dev/null 4<&- 2>"$dir/err" & job=$!
save_at one; pass one; at two; [ -n "${CONTROL:-}" ] || kill_worker
pass two three; finish
[ "$(xargs <../real/out)" = 'header one two three' ] || unsure "the file itself has $(xargs <../real/out)"
cat <&4 >../read || holds "the reader got an error"
cmp -s ../read ../real/out || bug "status 0, and the reader got only: $(xargs <../read)"
holds "the reader got all of it"
