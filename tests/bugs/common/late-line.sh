# A file server, $dir/served, with turns.sh. Once ../armed is there, another machine's line reaches `out` just before its next cut.
needs_root; needs bindfs unshare mountpoint perl
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
. "$here/turns.sh"
here=$lib/cases/rollback-on-nfs-loses-a-first-line-in-the-instant-of-its-cut build server -shared -fPIC -ldl
here=$lib/common build no-leases
mkdir ../real ../served
LATE_FILE=$dir/real/out LATE_SIGN=$dir/armed LD_PRELOAD=$dir/server bindfs -f -o attr_timeout=0,entry_timeout=0 ../real ../served & server=$!
trap 'kill -9 $server' EXIT
within 10 mountpoint ../served || unsure "needs a FUSE mount"
has_kept_line() { [ -e ../armed ] || grep -rqsx other ../real "$dir"/job/tessellate-set-aside-*; }
