# Class: lost data
# Promise: docs/adopting.md: a transfer that is under way goes on to its end
# Shows: a program is stopped half way through a `copy_file_range`, which returns a short count, whether it is adopted or refused.
# Limit: 90
needs unshare
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -rm bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
build job
# On a disk the copy might be a clone, which takes no time.
mkdir files; mount -t tmpfs tmpfs files || unsure "cannot mount a file system"
head -c 32M /dev/urandom >files/from
# At first it is longer than the copy, so that a call for too much shows. Then the copy ends where it does.
for trial in 32M:refused 32M: 16M:refused 16M:; do
  truncate -s ${trial%:*} files/from; way=${trial#*:}
  rm -f go started "$dir/said"
  "$dir/job" $way >out & pid=$!
  within 20 test -e started || unsure "it did not start"
  "$ts" adopt $pid -n 2 --job-dir job.${trial%:*} 2>"$dir/said" &
  within 30 grep -q 'adopted\|cannot adopt' "$dir/said" || unsure "adopt said nothing"
  cat "$dir/said"
  touch go
  ends 30 $pid || unsure "it did not end"
  [ $status = 0 ] && head -c 16M files/from | cmp - files/to || bug "$(cat out)"
done
holds "each copy was whole"
