# Class: lost-job
# Needs: root, for a FUSE mount
# Promise: docs/files-and-failures.md, "On a file server": an end that has the job's sum takes no room.
# Happens: It guards a fix. Each rollback on a server kept a copy of all that the job had written since its checkpoint, though nobody else used its files. That can fill a quota.
. "$lib/common/late-line.sh"
script='open OLD, ">../served/old"; for (qw(one two)) { syswrite OLD, "$_\n"; syswrite STDOUT, "$_\n"; open NEW, ">../served/$_"; syswrite NEW, "$_\n"; close NEW;
  print STDERR "$_\n"; select undef, undef, undef, .02 until -e "../signs/$_" }'
exec 7>../served/out
"$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- perl -e "$script" >&7 7>&- 2>"$dir/err" & job=$!
save_at one; pass one; at two; kill_worker; pass two; succeeds
got=$(cd ../real && cat old out one two | xargs)
[ "$got" = "one two one two one two" ] || bug "the files have $got"
copies=$(find ../real ../job -name '*tessellate-set-aside-*')
[ -z "$copies" ] || bug "the recovery has left $(xargs <<<"$copies")"
holds "the files went back, and nothing was set aside"
