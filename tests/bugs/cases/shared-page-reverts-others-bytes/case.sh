# Class: lost data
# Promise: as on Linux, where two processes may store to different bytes of one page of a file
# Shows: two tasks fill slices of one file that meet within a page. Ours reads that page, takes a checkpoint and loses a worker. At its exit it puts the
#   old bytes back over the other's part of the page.
# Seen: at 13fc655. Control: the native run, which is checked first.
# Limit: 90
build slice

attempt() {
  rm -f go
  seq 10000 | head -c 12000 >matrix
  : >"$dir/err"
  "$@" "$dir/slice" a go 2>>"$dir/err" &
  local first=$!
  within 30 grep -q filled "$dir/err" || unsure "the program did not start"
  if [ $# != 0 ]; then
    checkpoint && kill -9 "$(worker 0)" && within 30 grep -q 'going on' "$dir/err" || unsure "it did not recover"
  fi
  "$dir/slice" b . && touch go && ends 30 $first || unsure "it did not end"
  cat "$dir/err"
  unfilled=$(tr -d ab <matrix | wc -c)
}

attempt
[ "$status:$unfilled" = 0:0 ] || unsure "it fails natively"
attempt "$ts" run --nodes 2 --job-dir "$dir/job" --
[ "$status:$unfilled" = 0:0 ] && holds "both slices are in the file"
bug "status $status, and $unfilled bytes are back to what they were"
