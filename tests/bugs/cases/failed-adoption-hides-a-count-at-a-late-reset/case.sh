# Class: wrong answer
# Promise: docs/adopting.md: "If it does not work, the program goes on"
# Shows: an adoption is refused half way through a write. The peer reads on, and resets the connection just after the thread's `poll`.
#   The write gave the error in place of its count, where the program must get that or halt. `strace` holds the thread there, as a busy core might.
# Control: the same with no adoption, which is checked first.
needs_root; needs strace
build job
for way in native refused; do
  rm -f port go
  python3 -c 'import os, select, socket, struct, time
server = socket.create_server(("127.0.0.1", 0))
print(server.getsockname()[1], flush=True)
peer = server.accept()[0]
while not os.path.exists("go"): time.sleep(.02)
left = 1 << 26
while left > 0 and select.select([peer], [], [], 1)[0]: left -= len(peer.recv(1 << 20))
peer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))' >port &
  within 20 test -s port || unsure "no peer"
  "$dir/job" "$(cat port)" >out 2>"$dir/err" & pid=$!
  within 20 grep -q '^1 ' /proc/$pid/syscall || unsure "it does not wait"
  [ $way = native ] || { "$ts" adopt $pid -n 2 --job-dir refused; [ $? = 125 ]; } || unsure "it was not refused"
  if [ $way = refused ]; then
    strace -p $pid -o "$dir/calls" -e inject=fstat:delay_exit=5s:when=1 &
    within 20 grep -q -e poll -e restart "$dir/calls" || unsure "it is not traced"
  fi
  touch go; ends 30 $pid || unsure "it did not end"
  if [ "$way $status" = "refused 125" ] && [ ! -s out ] && [ "$(wc -l <"$dir/err")" = 1 ]; then
    grep -qx 'tessellate: .* both its count and its error. Run the program again.' "$dir/err" && holds "it halted, and said why"
  fi
  [ "$(cat out)" = count ] || { [ $way = refused ] && bug "it was told of none of the bytes that its peer had read"; } || unsure "the control failed"
done
holds "it got the count"
