# Class: wrong answer
# Promise: as on Linux, where a `read` sees every store to a shared mapping that came before it
# Shows: another process fills in a record through a mapping, which leaves the file's times as they were, and says so by renaming the working directory.
#   The program finds that with `getcwd`, then reads the record, and gets the old bytes.
# Control: the native run, which is checked first.
# Limit: 120
build job

attempt() {
  "$dir/job" writer &
  within 10 test -e ready && sleep .1 || unsure "the writer did not start"
  stale=$(timeout 90 "$@" "$dir/job")
  status=$?
  rm -r ./*
}

attempt env
[ "$status:$stale" = 0:0 ] || unsure "it fails natively"
attempt "$ts" run --nodes 2 --
[ "$status:$stale" = 0:0 ] && holds "no record was stale"
[ $status = 0 ] || unsure "status $status"
bug "$stale of 500 records were read as they had been before another process stored to them and said so"
