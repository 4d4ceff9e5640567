# Class: wrong-answer
# Needs: plain use
# Promise: `read-ahead`, bytes that others overwrite are never old once they can have told the job, also by another file.
# Happens: A job reads a file in small pieces. Another process overwrites that, and then marks a second file, which the job has mapped.
#   The job finds the mark at its first touch of that page, and its next `read` gives the old bytes.
# Control: The job has `--no-file-loans`.
needs python3; build follow
head -c 256K /dev/zero >data; truncate -s 128M marks
write='import os, sys
def put(name, bytes, at):
    file = os.open(name, os.O_WRONLY)
    os.pwrite(file, bytes, at)
    os.close(file)
for line in sys.stdin:
    if not line.strip().isdigit():
        print(line, end="", file=sys.stderr)
        continue
    put("data", bytes([int(line)]) * (256 << 10), 0)
    put("marks", b"x", int(line) << 22)'
timeout -s KILL 100 "$ts" run --nodes 2 ${CONTROL:+--no-file-loans} -- "$dir/follow" 30 2>&1 >"$dir/out" | python3 -c "$write"
status=${PIPESTATUS[0]}
[ "$status" = 0 ] || unsure "status $status"
read -r told old <"$dir/out"
[ "$old" = 0 ] || bug "status 0, and $old of $told reads gave bytes that had been overwritten before the job was told"
holds "each of $told reads after a mark gave the new bytes"
