# Class: wrong-answer
# Needs: root, for a FUSE mount
# Promise: `only-time`; `files`: standard output goes back in the inode that others have open.
# Happens: A job's `>` is on a file server, and a process on another machine has it open to read. A node is lost, and the recovery gives the file a new inode.
#   The reader gets half the output, with status 0. Here it opens the file by the server's own path, so the launcher cannot see it.
# Control: No node is lost.
. "$lib/common/late-line.sh"
build slow
: >../served/out; : >"$dir/err"
exec 4<../real/out
"$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/slow" 70 >../served/out 4<&- 2>"$dir/err" & job=$!
save_at 'at 10'; at 'at 20'; [ -n "${CONTROL:-}" ] || kill_worker
succeeds
cat <&4 >../read
[ "$(cat ../read)" = "$(seq 70)" ] || bug "status 0, and the reader got $(wc -l <../read) of 70 lines"
holds "the reader got all of it"
