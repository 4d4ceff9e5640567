# Class: lost data
# Promise: docs/compatibility.md: of a shared mapping, "only the bytes that the program has changed are saved"
# Shows: a program has read 12 MiB through a shared mapping. Another process changes a byte near the end, and the program then another in that page, with
#   `pwrite`. The first byte goes back to what it was. The status is 0.
# Seen: at 13fc655 and 482b062. Control: the native run, which is checked first.
# Limit: 120
build job
prepare() { seq 2000000 | head -c $((12 << 20)) >data; }
change() { printf b | dd of=data bs=1 seek=$(((12 << 20) - 2)) conv=notrunc status=none; }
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
[ "$status:$(tail -c 2 data)" = 0:ba ] || unsure "it fails natively"
attempt "$ts" run --nodes 2 --
[ "$status:$(tail -c 2 data)" = 0:ba ] && holds "both bytes are in the file"
bug "status $status, and the file ends in '$(tail -c 2 data)', for 'ba'"
