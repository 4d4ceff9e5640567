# Class: hang
# Promise: docs/promises.md, `NoHang`: "The job goes on or halts". A stuck disk may hold up checkpoints, but not the threads.
# Shows: as `stuck-file-server-holds-every-thread`, but the server answers the checkpoint's first look, and stops during the cut that follows at once.
# Cause: `Origin::cut` changes the ledger between its lookups, under its lock, so threads cannot be let go in the midst of it.
# Tried: a look ahead, which can be left behind, covers a server that has stopped by then. To let threads go during the cut itself is not safe:
#   a rename that ran beside `refresh_names` could make it forget a written file. Nor is the ledger all: the same cut ends the streams' and feeds' generations, and
#   reads each descriptor's state. Fix: gather all that the cut needs first, and change things after. That is a rewrite of every part of the cut, and has not been tried.
# Seen: every time. Control: the program runs until the checkpoint is asked for (part of this case).
needs_root; needs bindfs unshare mountpoint
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
build idle; build stick -shared -fPIC
mkdir "$dir/real" "$dir/served"
ARMED=$dir/armed LD_PRELOAD=$dir/stick bindfs -f -o attr_timeout=0,entry_timeout=0 "$dir/real" "$dir/served" & server=$!
trap 'kill -9 $server' EXIT
within 10 mountpoint "$dir/served" || unsure "needs a FUSE mount"
ticks() { grep -c tick "$dir/err"; }
goes_on() { local before=$(ticks); within "$1" eval '[ "$(ticks)" -gt $((before + 20)) ]'; }
: >"$dir/err"
"$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/idle" "$dir/served/log" 2> >(cat >"$dir/err") &
goes_on 30 || unsure "the program did not start"
touch "$dir/armed"; checkpoint &
within 20 grep -q '^State:.T' /proc/$server/status || unsure "the server did not stop"
goes_on 15 || bug "the program has stood still for 15 s behind a file that it does not use"
holds "the program ran while the server was away"
