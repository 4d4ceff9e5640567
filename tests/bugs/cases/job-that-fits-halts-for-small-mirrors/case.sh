# Class: lost job
# Promise: docs/promises.md, `Finishes`.
# Shows: Hosts have much memory, and disks of 64 MiB. A heap of 44 MiB can commit, so it must run and commit, also when one mirror is full.
#   One of 48 MiB that is spread over four of them must commit again after the loss of a node, though no one disk holds it twice.
#   One that is too large for all of the disks must be told so at the start, with the remedies, and must run all the same. With a remedy it must commit.
# Limit: 120
. "$here/../job-outgrows-its-mirrors/disks.sh"
has_got_on() { grep -q loaded "$dir/err" || gone $job; }
loads() {
  start --checkpoint-every 1000h -- "$dir/load" "$1"
  within 40 has_got_on && ! gone $job || bug "a heap of $1 MiB fits in memory, and did not load: $(cat "$dir/err")"
  head -n 1 "$dir/err" | grep -e 'have room for.*--store.*--job-dir-is-replicated' || bug "nothing was said at the start"
}
for names in "a b" "a b c full1"; do
  hosts $names; loads 44
  checkpoint && checkpoint || bug "the heap has no checkpoint on $names"
  finish
done
hosts a b c d
start --checkpoint-every 1000h --memory-per-node 20M -- "$dir/load" 48
within 40 grep -q loaded "$dir/err" && checkpoint || bug "a heap that is spread has no checkpoint: $(cat "$dir/err")"
kill -9 "$(worker 0)"
within 40 grep -q "going on" "$dir/err" && checkpoint || bug "a second whole checkpoint did not fit"
finish
hosts a b; loads 96; finish
start --checkpoint-every 1000h --job-dir-is-replicated -- "$dir/load" 96
within 40 grep -q loaded "$dir/err" && checkpoint || bug "the remedy did not help: $(cat "$dir/err")"
finish
holds "each heap ran, and those that fit on a disk had checkpoints"
