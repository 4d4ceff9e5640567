# Class: lost data
# Promise: docs/adopting.md: a transfer that is under way goes on to its end
# Shows: a program is stopped for adoption half way through a blocking `splice`, which returns a short count. So it does after two attempts.
#   Control: with no adoption (part of this case) all of it is sent.
# Limit: 90
build job
touch go; "$dir/job" || unsure "the control failed"
for attempts in 1 2; do
  rm go
  "$dir/job" >out & pid=$!
  within 20 grep -q '^275 ' /proc/$pid/syscall || unsure "it does not wait in splice"
  for _ in $(seq $attempts); do
    rm -f "$dir/said"
    "$ts" adopt $pid -n 2 --job-dir job.d 2>"$dir/said" &
    within 30 grep -q 'adopted\|cannot adopt' "$dir/said" || unsure "adopt said nothing"
    cat "$dir/said"
  done
  touch go
  ends 30 $pid || unsure "it did not end"
  [ $status = 0 ] || bug "$(cat out)"
done
holds "all of it was sent"
