# Class: wrong-answer
# Promise: docs/adopting.md: a transfer that is under way goes on to its end
# Happens: A program is being adopted while one `copy_file_range` appends a file to itself. The file ends in a zero. `adopt` refuses, and the call returns a short count.
# Cause: crates/adopt/src/transfers/own_copy.rs cannot tell those zeroes from a gap after the file's old end.
# Control: No adoption.
# Limit: 120
needs unshare
# shellcheck disable=SC2016
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -rm bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
build job
mkdir files
mount -t tmpfs tmpfs files || unsure "cannot mount a file system"
head -c 16M /dev/zero >files/file
for attempt in {1..16}; do
  rm -f go started "$dir/said"
  "$dir/job" >out &
  pid=$!
  within 20 test -e started || unsure "it did not start"
  if [ -z "${CONTROL:-}" ]; then
    "$ts" adopt $pid -n 2 --job-dir job.$attempt 2>"$dir/said" &
    within 30 grep -q 'adopted\|cannot adopt' "$dir/said" || unsure "adopt said nothing"
  fi
  touch go
  ends 30 $pid || unsure "it did not end"
  [ "$status" = 0 ] || bug "$(cat out)"
done
holds "every copy was whole"
