# Class: wrong answer
# Promise: as on Linux, where the last store to a byte of a file wins
# Shows: another process rewrites a record that the program has read through a shared mapping, and then the program stores what it had read. The file
#   keeps the other's record. The status is 0.
# Seen: at 482b062. Control: the native run, which is checked first.
# Limit: 120
build job
prepare() { printf 00000000 >data; }
change() { printf 11111111 1<>data; }
# attempt COMMAND...: the program says when it has read its mapping, and goes on once `change` has been run.
attempt() {
  rm -f ready go
  prepare
  "$@" "$dir/job" 2>"$dir/err" &
  local job=$!
  within 40 test -e ready && change && touch go && ends 40 $job || unsure "it did not end"
  cat "$dir/err"
}

attempt env
[ "$status:$(cat data)" = 0:00000000 ] || unsure "it fails natively"
attempt "$ts" run --nodes 2 --
[ "$status:$(cat data)" = 0:00000000 ] && holds "the program's stores are in the file"
[ $status = 125 ] && grep -q 'both changed' "$dir/err" && holds "it halted, and said why"
bug "status $status, and the file holds $(cat data), for 00000000"
