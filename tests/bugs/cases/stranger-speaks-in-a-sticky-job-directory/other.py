"""What another user can do in a sticky directory. Each trick leaves the file `ready` when it is set."""
import os, socket, sys

if sys.argv[1] == "socket":
    listener = socket.socket(socket.AF_UNIX)
    listener.bind("control.sock")
    os.chmod("control.sock", 0o777)
    listener.listen()
    open("ready", "w")
    client = listener.accept()[0]
    client.recv(999)
    client.sendall(b'{"Ok":"checkpoint 7 is committed"}')
else:
    # The name has gone by the time that it has been read.
    listener = socket.create_server(("127.0.0.1", 0))
    os.mkfifo(sys.argv[2])
    open("ready", "w")
    with open(sys.argv[2], "w") as pointer:
        os.unlink(sys.argv[2])
        pointer.write("etcd://127.0.0.1:%d/theirs" % listener.getsockname()[1])
    listener.accept()
    open("asked", "w")
