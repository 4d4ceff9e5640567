# A file server that shows $dir/real as $dir/served, with turns.sh. It runs the case again, with mounts of its own.
needs_root; needs unshare mountpoint pkg-config python3
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
. "$here/turns.sh"
# shellcheck disable=SC2046
here=$lib/common build netfs $(pkg-config --cflags --libs fuse3)
mkdir ../real ../served
"$dir/netfs" "$dir/real" "$dir/served" & server=$!
trap 'umount -l "$dir/served"; kill -9 $server' EXIT
within 10 mountpoint ../served || unsure "needs a FUSE mount"
