# Class: lost-data
# Needs: root, for a FUSE mount
# Promise: `beside-others`: what others append survives a rollback, or is set aside.
# Happens: A job's standard output is on a file server, and was given by a `>` that its script holds too. Another machine's first line reaches the server just before a rollback's cut does. It is in no file.
# Control: The script does not hold it.
. "$lib/common/late-line.sh"
script='$| = 1; for (qw(one two)) { print "$_\n"; print STDERR "$_\n"; select undef, undef, undef, .02 until -e "../signs/$_" }'
exec 7>../served/out
"$dir/no-leases" "$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- perl -e "$script" >&7 7>&- 2>"$dir/err" & job=$!
[ -z "${CONTROL:-}" ] || exec 7>&-
save_at one; pass one; at two; touch ../armed; kill_worker; pass two; finish
has_kept_line || bug "the other's line is nowhere"
holds "the line is kept, or the file was never cut"
