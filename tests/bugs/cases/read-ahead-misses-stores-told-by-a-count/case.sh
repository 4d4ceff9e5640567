# Class: wrong answer
# Promise: as on Linux, where a `read` sees every store to a shared mapping that came before it
# Shows: another process fills in a record through a mapping, and raises a count in a file that the program has open. The program reads the
#   count and then the record, and gets the old bytes.
# Seen: at 13fc655 and 482b062. Control: the native run, which is checked first.
# Limit: 120
build job

attempt() {
  "$dir/job" writer &
  within 10 test -e ready && sleep .1 || unsure "the writer did not start"
  stale=$(timeout 90 "$@" "$dir/job")
  status=$?
  rm ./*
}

attempt env
[ "$status:$stale" = 0:0 ] || unsure "it fails natively"
attempt "$ts" run --nodes 2 --
[ "$status:$stale" = 0:0 ] && holds "no record was stale"
[ $status = 0 ] || unsure "status $status"
bug "$stale of 500 records were read as they had been before another process stored to them and said so"
