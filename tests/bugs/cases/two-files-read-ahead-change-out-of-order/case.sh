# Class: wrong answer
# Promise: as on Linux, where a `read` sees every `write` that has returned.
# Shows: another process rewrites one file and then a second, while the job reads both ahead. The program finds the second one new, and then the first one old, with status 0.
# Seen: at 659e4096. Control: the native run (checked first, below).
# Limit: 120
build pairs
mkfifo ask

attempt() {
  head -c 2M /dev/zero | tr '\0' o | tee data{0..9} flag{0..9} >/dev/null
  # A file is not lent until its times are old enough to show a change.
  sleep 1
  "$dir/pairs" writer &
  stale=$(timeout 90 "$@" "$dir/pairs")
  status=$?
}

attempt env
[ "$status:$stale" = 0:0 ] || unsure "it fails natively"
attempt "$ts" run --nodes 2 --
[ "$status:$stale" = 0:0 ] && holds "each pair changed in order"
[ $status = 0 ] || unsure "status $status"
bug "in $stale of 10 pairs the later change was seen before the earlier; status 0"
