# Class: wrong answer
# Promise: a system call ends as it does natively
# Shows: the peer resets the connection half way through one `sendfile`. The call should return its count. The program is killed by SIGPIPE.
#   Control: natively (part of this case) it returns.
# Seen: with the fix of `checkpoint-cuts-sendfile-short`, and not before.
# Limit: 90
needs python3; here=$here/../checkpoint-cuts-sendfile-short build job; truncate -s 64M input
python3 -c '
import socket, time
listener = socket.create_server(("127.0.0.1", 0))
print(listener.getsockname()[1], file=open("port", "w"), flush=True)
for _ in range(2):
    with listener.accept()[0] as peer:
        peer.recv(1)
        time.sleep(2)' &
within 20 test -s port || unsure "there is no reader"
timeout 20 "$dir/job" "$(cat port)" || unsure "the control failed"
timeout 40 "$ts" run --nodes 2 -- "$dir/job" "$(cat port)"; status=$?
[ $status = 0 ] && holds "the call returned"
bug "status $status"
