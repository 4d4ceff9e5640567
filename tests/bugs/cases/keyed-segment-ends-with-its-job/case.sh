# Class: lost-data
# Promise: `as-linux`, `no-known-wrong`
# Happens: A job puts 5 in a System V segment with a key. A later program adds 100, and finds 100: the segment had ended with the job.
# Control: The first program runs natively.
needs_root
needs unshare
# shellcheck disable=SC2016
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare --ipc bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
runner=("$ts" run --nodes 2 --)
[ -z "${CONTROL:-}" ] || runner=()
build segment
"${runner[@]}" "$dir/segment" 42 5 || bug "the job failed"
total=$("$dir/segment" 42 100)
[ "$total" = 105 ] || bug "the total is $total"
holds "the total is 105"
