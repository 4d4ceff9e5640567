# Class: wrong-answer
# Promise: `no-known-wrong`
# Happens: A job holds a lock, which is a System V semaphore with a key. A program of root's takes the set that reserves that key for the
#   lock, and gets it. Both end with 0.
# Control: The first program runs natively.
needs_root
needs unshare
# shellcheck disable=SC2016
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare --ipc bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
runner=("$ts" run --nodes 2 --)
[ -z "${CONTROL:-}" ] || runner=()
build lock
"${runner[@]}" "$dir/lock" "$dir/go" 2>"$dir/err" &
job=$!
within 30 grep -qx locked "$dir/err" || unsure "it did not get the lock"
"$dir/lock"
second=$?
touch "$dir/go"
ends 30 $job || unsure "it did not end"
[ $second = 0 ] || holds "the second was kept out"
[ "$status" = 125 ] || bug "both had the lock, and the status is $status"
grep 'another program has used' "$dir/err" || bug "it does not say why it halted"
holds "the job halted"
