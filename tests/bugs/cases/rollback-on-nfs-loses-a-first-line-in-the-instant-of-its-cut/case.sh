# Class: lost-data
# Needs: root, for a FUSE mount
# Promise: `beside-others`: what others append survives a rollback, or is set aside.
# Happens: A job's standard output is on a file server, and nobody else has appended to it. Another machine's first line reaches the server just before a rollback's cut does. It is in no file.
# Control: The line comes a second earlier.
needs_root; needs bindfs unshare mountpoint
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
. "$here/turns.sh"
build server -shared -fPIC -ldl; here=$lib/common build no-leases
mkdir ../real ../served
LATE_FILE=$dir/real/out LATE_SIGN=$dir/armed LD_PRELOAD=$dir/server bindfs -f -o attr_timeout=0,entry_timeout=0 ../real ../served & server=$!
trap 'kill -9 $server' EXIT
within 10 mountpoint ../served || unsure "needs a FUSE mount"
script='for it in one two; do echo $it; echo $it >&2; until [ -e ../signs/$it ]; do :; done; done'
"$dir/no-leases" "$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- /bin/sh -c "$script" >>../served/out 2>"$dir/err" & job=$!
save_at one; pass one; at two; touch ../armed; kill_worker; pass two; finish
[ ! -e ../armed ] || holds "the file was never cut"
grep -rqs other ../real "$dir"/job/tessellate-set-aside-* || bug "the other's line is nowhere"
holds "the line is kept"
