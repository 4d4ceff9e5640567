# Class: lost-data
# Needs: an ordinary fault
# Promise: docs/failures.md: "The program's status is given only once its files are on disk."
# Happens: The output is in a container's own layer, and the disk below refuses it at writeback. `syncfs` on overlayfs tells of no failed write, so
#   the status is 0. That is so for a child's file, and for the program's own if it is closed and another process's sync is told first.
# Found by: a model that checked what the code assumes of other software
# Limit: 240
. "$lib/common/failing-layer.sh"
here=$here/../childs-output-on-a-failed-disk-is-confirmed build parent
here=$here/../closed-file-forgets-a-write-error build writer
wrong=
for who in child program; do for pace in 1000h never; do
  mkdir "$dir/$who-$pace" && cd "$dir/$who-$pace" && failing_layer
  command=("$dir/writer")
  [ $who = program ] || command=("$dir/parent" 'seq 2000000 >disk/out; touch waiting; until [ -e go ]; do sleep .1; done')
  "$ts" run --nodes 2 --job-dir job --checkpoint-every $pace -- "${command[@]}" &
  within 30 test -e waiting || unsure "the job did not start"
  sync -f ../disk && unsure "no write failed"
  [ $who = child ] || sync disk/out
  touch go
  ends 50 $! || unsure "the job did not end"
  [ $status = 125 ] || wrong+=" $status for the $who's with checkpoints every $pace,"
done; done
[ -z "$wrong" ] || bug "the output is not on the disk, and the status is${wrong%,}"
holds "each job halted"
