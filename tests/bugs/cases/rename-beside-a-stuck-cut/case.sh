# Class: hang
# Promise: `no-hang`, `files`
# Shows: as `file-server-sticks-in-the-midst-of-a-cut`, but the program that is let go renames a file that it has written. That must wait for the cut.
#   Once the server is back, the checkpoint must be made, and a recovery from it must give the right file.
# Limit: 150
needs_root; needs bindfs unshare mountpoint
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
. "$here/turns.sh"
build stick -shared -fPIC
mkdir "$dir/real" "$dir/served"
ARMED=$dir/armed LD_PRELOAD=$dir/stick bindfs -f -o attr_timeout=0,entry_timeout=0 "$dir/real" "$dir/served" & server=$!
trap 'kill -9 $server' EXIT
within 30 mountpoint "$dir/served" || unsure "needs a FUSE mount"
begin "open $dir/served/log w" 'put begun' 'append draft 1' 'meet one' 'mv draft result' 'append result 2' 'meet two' 'append result 3'
at one
touch "$dir/armed"; checkpoint & order=$!
within 30 grep -q '^State:.T' /proc/$server/status || unsure "the server did not stop"
pass one
within 40 grep -q 'the threads go on' "$dir/err" || bug "the threads were not let go"
within 2 test -e result && bug "a file was renamed in the midst of a cut"
kill -CONT $server; wait $order
save_at two; kill_worker; pass two
ends 40 $job || bug "the job did not end"
[ "$status $(xargs <result) $(cat "$dir/real/log")" = "0 1 2 3 begun" ] || bug "status $status, and the result is $(xargs <result)"
holds "the result is right"
