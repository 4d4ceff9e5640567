# Class: wrong answer
# Promise: docs/promises.md, `TrafficStands`: "the job never goes back past traffic on a socket"
# Shows: the job first uses the network after its checkpoint. The launcher is lost with its undo log. `resume` sends the message again, and gives 0.
# Control: it holds with CONTROL=1, where the log is kept.
port=$(free_port)
python3 -uc "import socket
server = socket.create_server(('127.0.0.1', $port)); print('up'); peers = []
while True: peers.append(server.accept()[0]); print(peers[-1].recv(3).decode())" >"$dir/heard" &
within 10 grep -q up "$dir/heard" || unsure "no server"
script="echo one >&2; until [ -e ../go ]; do :; done; exec 3<>/dev/tcp/127.0.0.1/$port; printf pay >&3; until [ -e ../end ]; do :; done"
"$ts" run -n 2 --job-dir "$dir/job" --checkpoint-every 1000h -- bash -c "$script" >/dev/null 2>"$dir/err" & job=$!
within 20 grep -q one "$dir/err" && checkpoint || unsure "no checkpoint"
touch ../go; within 20 grep -q pay "$dir/heard" || unsure "nothing was sent"
kill -9 $job; wait $job
[ -n "${CONTROL:-}" ] || rm -r "$dir"/job/undo-*
touch ../end; "$ts" resume "$dir/job" >/dev/null; status=$?
sleep .5
[ "$(grep -c pay "$dir/heard")" = 1 ] || bug "status $status, and the server heard the message twice"
holds "it was sent once, and the status is $status"
