# Class: wrong answer
# Promise: as on Linux, where `read` sees a store to a shared mapping at once
# Shows: the job fills a file of 1 MiB through a mapping, makes a file `done`, and goes on to other work. The next step sees `done`, and reads zeroes. Both belong to one user on one machine.
# Control: the native run, which is checked first.
build job
attempt() {
  rm -f data ./done go
  "$@" "$dir/job" & job=$!
  within 20 test -e ./done || unsure "it did not start"
  sleep 1; found=$(head -c 3 data | tr '\0' 0)
  touch go; ends 20 $job || unsure "it did not end"
}
attempt env; [ $found = xxx ] || unsure "it fails natively"
attempt "$ts" run -n 2 --
[ $found = xxx ] || bug "status $status, and the reader got $found for xxx"
holds "the reader got the bytes"
