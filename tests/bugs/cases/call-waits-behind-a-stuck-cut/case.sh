# Class: hang
# Promise: `no-hang`
# Shows: as `file-server-sticks-in-the-midst-of-a-cut`, but the program that is let go looks at a file on a sound disk. That call waits for the server.
needs_root; needs bindfs unshare mountpoint
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
. "$here/turns.sh"
build stick -shared -fPIC
mkdir "$dir/real" "$dir/served"
ARMED=$dir/armed LD_PRELOAD=$dir/stick bindfs -f -o attr_timeout=0,entry_timeout=0 "$dir/real" "$dir/served" & server=$!
trap 'kill -9 $server' EXIT
within 30 mountpoint "$dir/served" || unsure "needs a FUSE mount"
begin "open $dir/served/log w" 'put begun' 'meet one' 'meet two'
at one
touch "$dir/armed"; checkpoint & order=$!
within 30 grep -q '^State:.T' /proc/$server/status || unsure "the server did not stop"
pass one
within 15 has_said two || bug "a call has waited for 15 s behind a server that it does not need"
holds "the program went on"
