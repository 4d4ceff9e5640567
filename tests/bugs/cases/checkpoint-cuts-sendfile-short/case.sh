# Class: lost data
# Promise: a checkpoint changes nothing that the program can see
# Shows: a checkpoint comes while the program is blocked half way through one `sendfile` to a socket. The call returns a short count.
# Limit: 120
needs python3; build job; truncate -s 64M input
python3 -c '
import os, socket, time
listener = socket.create_server(("127.0.0.1", 0))
print(listener.getsockname()[1], file=open("port", "w"), flush=True)
peer = listener.accept()[0]
total = len(peer.recv(1))
open("started", "w")
while not os.path.exists("go"):
    time.sleep(.05)
while got := peer.recv(1 << 20):
    total += len(got)
print(total)' >received & reader=$!
within 20 test -s port || unsure "there is no reader"
"$ts" run --nodes 2 --job-dir "$dir/job.d" -- "$dir/job" "$(cat port)" >sent & job=$!
within 30 test -e started || unsure "it did not start"
timeout 20 "$ts" checkpoint "$dir/job.d"; touch go
ends 40 $job && ends 20 $reader || bug "it did not end"
[ "$(cat sent) $(cat received)" = "67108864 67108864" ] && holds "all of it was sent"
bug "the call gave $(cat sent), and $(cat received) of 67108864 bytes arrived"
