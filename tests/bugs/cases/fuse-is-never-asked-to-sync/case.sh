# Class: lost-data
# Needs: an ordinary fault
# Promise: docs/files-and-failures.md: a child's files "are synced before the next checkpoint or the exit". So are the program's own.
# Happens: Linux does not pass `syncfs` on to a FUSE server, such as GlusterFS's. A checkpoint or status 0 counts while the server has synced neither
#   the file nor its directory. netfs.c prints each sync that it is asked for.
# Found by: a model that checked what the code assumes of other software
# Limit: 150
if [ $$ != 1 ]; then
  needs_root; needs unshare pkg-config; [ -c /dev/fuse ] && pkg-config fuse3 || unsure "needs FUSE and libfuse3-dev"
  exec unshare --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
# shellcheck disable=SC2046
read -ra fuse < <(pkg-config --cflags --libs fuse3)
build netfs -DTRAITS=TELLS_OF_SYNCS "${fuse[@]}"; build script
mkdir "$dir/server" "$dir/net"
"$dir/netfs" "$dir/server" "$dir/net" >>"$dir/synced" &
within 10 mountpoint "$dir/net" || unsure "cannot mount"
net=$dir/net unsynced=
expect() { for name; do grep -qx "$name" "$dir/synced" || unsynced+=" $name"; done; }

"$ts" run -n 2 --job-dir "$dir/job" -- "$dir/script" "sh mkdir $net/a && seq 9 >$net/a/x && mv $net/a $net/early" "say ready" "await go" \
  "sh mkdir $net/late && seq 9 >$net/late/x" 2> >(cat >"$dir/err") &
job=$!
within 30 grep -q ready "$dir/err" && checkpoint || unsure "no checkpoint"
expect /early/x /early /
: >"$dir/synced"; touch go
ends 30 $job && [ $status = 0 ] || unsure "the job failed: $(tail -n 1 "$dir/err")"
expect /late/x /late
grep -q early "$dir/synced" && bug "a file was synced again, though nothing had written it"

mkdir "$net"/{own,childs}
"$ts" run -n 2 --job-dir "$dir/never" --checkpoint-every never -- "$dir/script" "append $net/own/x 1" "sh seq 9 >$net/childs/x" || unsure "the job without checkpoints failed"
expect /own/x /own /childs/x /childs
[ -z "$unsynced" ] || bug "the server was never asked to sync$unsynced"

# A child that another process traces cannot be followed.
needs strace
unfollowed() { strace -f -o /dev/null -e trace=none "$ts" run -n 2 --job-dir "$dir/$1" -- "$dir/script" "sh seq 9 >$net/$1"; }
unfollowed unproven 2>"$dir/err"
[ $? = 125 ] && grep -q TESSELLATE_TRUST_SYNCS "$dir/err" || bug "no halt for a child whose files are not known"
TESSELLATE_TRUST_SYNCS=1 unfollowed trusted || bug "the user's word was not taken"
holds "each file and directory was synced in time, and the job halted where they were not known"
