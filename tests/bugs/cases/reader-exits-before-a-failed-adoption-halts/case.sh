# Class: wrong answer
# Promise: docs/adopting.md: "If it does not work, the program goes on"
# Shows: after a failed adoption, a late reset's error goes to the call for the rest, and another thread reads the socket before the halt.
#   It must find what it finds natively, where the next write takes the error. A program that waits for its writer must not give 0.
# Control: the same with no adoption.
# Limit: 240
needs_root; needs strace
build job
# The job's standard error is held just after the error has been used up: natively its `write` waits for room, and `strace` holds ours.
run() {
  local pid peer
  rm -f port go look "$dir/calls" "$dir/full"
  python3 "$here/peer.py" late 127.0.0.1 100 no >port & peer=$!
  within 20 test -s port || unsure "no peer"
  mkfifo "$dir/full"; exec 3<>"$dir/full"
  dd if=/dev/zero of="$dir/full" oflag=nonblock bs=4096 2>/dev/null
  "$dir/job" "$(cat port)" "$2" >"$dir/$1-$2" 2>&3 & pid=$!
  within 20 grep -q '^1 ' /proc/$pid/syscall || unsure "it does not wait"
  if [ "$1" = native ]; then
    touch go
    within 30 grep -q '^1 0x2 ' /proc/$pid/syscall || unsure "its second write did not fail"
  else
    "$ts" adopt $pid -n 2 --job-dir refused; [ $? = 125 ] || unsure "it was not refused"
    strace -p $pid -o "$dir/calls" -e inject=fstat:delay_exit=5s:when=1 -e inject=rt_sigprocmask:delay_exit=10s:when=1 &
    within 20 grep -q -e poll -e restart "$dir/calls" || unsure "it is not traced"
    touch go
    within 30 grep -q ECONNRESET "$dir/calls" || unsure "the reset was not late"
  fi
  touch look
  within 20 test -s "$dir/$1-$2" || unsure "the reader said nothing"
  [ "$2" = leaves ] || dd if="$dir/full" of=/dev/null iflag=nonblock bs=4096 2>/dev/null
  ends 40 $pid || unsure "it did not end"
  echo "$*: $status, $(cat "$dir/$1-$2")"
}
run native leaves
[ "$status $(cat "$dir/native-leaves")" = "0 a reply of 100, then the end" ] || unsure "the control failed"
run refused leaves
[ $status = 0 ] && cmp "$dir/native-leaves" "$dir/refused-leaves" || bug "the reader found something else than with no adoption"
run refused joins
[ $status = 125 ] || bug "a program that waits for its writer gave $status"
holds "the reader found what it finds natively, and a program that waits for its writer halted"
