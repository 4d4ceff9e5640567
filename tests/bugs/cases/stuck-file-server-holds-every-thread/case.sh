# Class: hang
# Promise: docs/promises.md, `NoHang`: "The job goes on or halts". A stuck disk may hold up checkpoints, but not the threads.
# Shows: a program has written a file, keeps it open and leaves it alone. The file's server stops answering. Natively the program goes on.
#   Here the next checkpoint holds every thread for as long as the server is away.
# Seen: 2 of 2. Control: the program runs until the checkpoint is asked for (part of this case).
needs_root; needs bindfs unshare mountpoint
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
build idle
mkdir "$dir/real" "$dir/served"
bindfs -f -o attr_timeout=0,entry_timeout=0 "$dir/real" "$dir/served" & server=$!
trap 'kill -9 $server' EXIT
within 10 mountpoint "$dir/served" || unsure "needs a FUSE mount"
ticks() { grep -c tick "$dir/err"; }
goes_on() { local before=$(ticks); within "$1" eval '[ "$(ticks)" -gt $((before + 20)) ]'; }
: >"$dir/err"
"$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/idle" "$dir/served/log" 2> >(cat >"$dir/err") &
goes_on 30 || unsure "the program did not start"
kill -STOP $server
goes_on 20 || unsure "the program stopped with no checkpoint"
checkpoint &
sleep 2
goes_on 20 || bug "the program has stood still for 20 s behind a file that it does not use"
holds "the program ran while the server was away"
