"""peer.py WHEN ADDRESS REPLY HALF_CLOSES: sends a reply. Once there is a file `go` it resets the connection. If late, it first reads on."""

import os
import select
import socket
import struct
import sys
import time

when, address, reply, half_closes = sys.argv[1], sys.argv[2], int(sys.argv[3]), sys.argv[4] == "yes"
if address == "unix":
    server = socket.create_server("socket", family=socket.AF_UNIX)
else:
    address = address.removeprefix("::ffff:")
    server = socket.create_server((address, 0), family=socket.AF_INET6 if ":" in address else socket.AF_INET)
print(server.getsockname()[1], flush=True)
peer = server.accept()[0]
peer.sendall(bytes(it % 251 for it in range(reply)))
if half_closes:
    peer.shutdown(socket.SHUT_WR)
while not os.path.exists("go"):
    time.sleep(0.02)
while when == "never":
    time.sleep(1)
left = 1 << 26 if when == "late" else 0
while left > 0 and select.select([peer], [], [], 1)[0]:
    left -= len(peer.recv(1 << 20))
peer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
