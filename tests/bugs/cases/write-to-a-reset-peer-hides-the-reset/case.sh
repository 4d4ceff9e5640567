# Class: wrong answer
# Promise: a system call ends as it does natively
# Shows: the peer resets the connection half way through one `write`. The next call should fail with ECONNRESET. A `read` sees a clean end
#   of the stream, and a `write` raises SIGPIPE. Control: natively (part of this case) it is told.
# Seen: at 13fc655 too.
# Limit: 90
needs python3; build job
python3 -c '
import socket, time
listener = socket.create_server(("127.0.0.1", 0))
print(listener.getsockname()[1], file=open("port", "w"), flush=True)
for _ in range(3):
    with listener.accept()[0] as peer:
        peer.recv(1)
        time.sleep(2)' &
within 20 test -s port || unsure "there is no reader"
[ "$(timeout 20 "$dir/job" "$(cat port)")" = reset ] || unsure "the control failed"
saw=$(timeout 40 "$ts" run --nodes 2 -- "$dir/job" "$(cat port)")
[ "$saw" = reset ] || bug "it saw: $saw"
# The reset now finds a part that has sent nothing yet.
saw=$(timeout 40 "$ts" run --nodes 2 --placement spread --migrate-every 100ms -- "$dir/job" "$(cat port)")
[ "$saw" = reset ] && holds "it was told of the reset"
bug "once it had been moved, it saw: $saw"
