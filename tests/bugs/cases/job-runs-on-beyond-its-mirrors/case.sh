# Class: lost job
# Promise: docs/launching.md, "Where checkpoints go".
# Shows: A heap is too large for all of the mirrors together. The job must not run on without checkpoints. It must halt with the remedies, and go on with one.
# Limit: 120
. "$here/../job-outgrows-its-mirrors/disks.sh"
has_got_on() { grep -q loaded "$dir/err" || gone $job; }
hosts a b
start --checkpoint-every 200ms -- "$dir/load" 96
within 60 has_got_on && gone $job || bug "a heap that can have no checkpoint ran on"
wait $job; [ $? = 125 ] && tail -n 1 "$dir/err" | grep -e '--store.*--job-dir-is-replicated' || bug "it ended without the remedies"
start --job-dir-is-replicated -- "$dir/load" 96
within 40 grep -q loaded "$dir/err" && checkpoint || bug "the remedy did not help: $(cat "$dir/err")"
finish
holds "it halted, and went on with a remedy"
