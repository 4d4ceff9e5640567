# Class: lost job
# Promise: docs/promises.md, `Finishes`; docs/failures.md: a store whose disk has failed is left out, and its node goes on computing.
# Shows: The disk of one of four nodes dies, and its machine stays up. Checkpoints must go on, and a recovery must keep that node and load its memory from the others.
#   Every checkpoint fails instead. It is tried on standing nodes, with --store and with mirrors.
# Seen: 3 of 3 at 659e4096, which gets over a dead mirror.
# Limit: 150
. "$here/disks.sh"
top=$dir
for mode in standing store mirrors; do
  dir=$top/$mode; mkdir "$dir"
  machines $mode 4 0
  start; checkpoint || unsure "no checkpoint"
  kill_disk
  checkpoint && checkpoint || fails "$mode: no checkpoint commits with one dead disk of four"
  grep -q 'left out' "$dir/err" || fails "$mode: the user is not told"
  kill -9 "$(worker 1)"
  within 30 has_recovered 1 4 && goes_on || fails "$mode: the job did not go on with all four nodes"
  [ "$(status "len(s['nodes'][0]['threads'])")" -gt 0 ] || fails "$mode: the node runs no thread"
  checkpoint || fails "$mode: no checkpoint commits after a recovery"
  finish
done
holds "the other disks took its share, and its node went on"
