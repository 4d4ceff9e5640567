# Class: security
# Promise: docs/security.md: another user on the launching machine is not trusted
# Shows: a job in a user namespace, under the id 65534, which is also what the kernel shows there for every user who is not mapped.
#   Another user must get no line to the launcher, no answer from its control socket, and no use of a job directory of theirs.
# Limit: 90
needs_root; needs setpriv unshare python3
build waiter
chmod 755 "$dir"; cp "$ts" "$dir/"; ts=$dir/$(basename "$ts")
install -d -m 755 -o 61001 "$dir/home" "$dir/home/job"; install -d -m 1777 -o 61002 "$dir/theirs"; cd "$dir/home"; umask 0
inside=(setpriv --reuid 61001 --regid 61001 --clear-groups env XDG_STATE_HOME="$dir/home/state" unshare --map-user=65534 --map-group=65534)
"${inside[@]}" true || unsure "there are no user namespaces here"
"${inside[@]}" "$ts" run --nodes 2 --job-dir job -- "$dir/waiter" & job=$!
within 20 test -e started || unsure "the job did not start"
id=$("${inside[@]}" "$ts" status job --json | python3 -c "import json,sys; print(json.load(sys.stdin)['job'])") || bug "its own user has no status"
harm=$(setpriv --reuid 61002 --regid 61002 --clear-groups env PATH=/usr/local/bin:/usr/bin:/bin python3 -c '
import socket, sys
def answers(kind, name, request):
    own = socket.socket(socket.AF_UNIX, kind)
    own.settimeout(5)
    try:
        own.connect(name)
        if request:
            own.send(request)
            own.shutdown(socket.SHUT_WR)
        return own.recv(1)
    except (PermissionError, ConnectionResetError, BrokenPipeError):
        return None
if answers(socket.SOCK_SEQPACKET, "\0tessellate-%x-0-0" % int(sys.argv[1], 16), None):
    print("got a line;", end=" ")
if answers(socket.SOCK_STREAM, "job/control.sock", b"\"Status\""):
    print("was obeyed on the control socket;", end=" ")
' "$id") || unsure "the other user could not call"
touch go; ends 30 $job && [ $status = 0 ] || bug "the job did not finish"
"${inside[@]}" "$ts" run --nodes 2 --job-dir "$dir/theirs" -- /bin/true
[ $? = 125 ] && [ -z "$(ls "$dir/theirs")" ] || harm+="had their directory used"
[ -z "$harm" ] || bug "another user $harm"
holds "an unmapped user was not taken for ours"
