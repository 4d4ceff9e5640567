# Class: lost data
# Promise: docs/adopting.md: a transfer that is under way goes on to its end
# Shows: a program is adopted half way through a blocking `recvmmsg`, which returns a short count. So it does if the adoption is refused,
#   once or twice, and its next call then fails with the kernel's own error 512.
# Limit: 90
build job
for way in '' refused; do
  rm -f go "$dir/said"
  "$dir/job" $way >out & pid=$!
  within 20 grep -q '^299 ' /proc/$pid/syscall || unsure "it does not wait in recvmmsg"
  if [ -n "$way" ]; then
    for _ in 1 2; do "$ts" adopt $pid -n 2 --job-dir refused; [ $? = 125 ] || unsure "it was not refused"; done
  else
    "$ts" adopt $pid -n 2 --job-dir job.d 2>"$dir/said" &
    within 30 grep -q 'adopted\|cannot adopt' "$dir/said" || unsure "adopt said nothing"
    cat "$dir/said"
  fi
  touch go
  ends 30 $pid || unsure "it did not end"
  [ $status = 0 ] || bug "$(cat out)"
done
holds "all were received"
