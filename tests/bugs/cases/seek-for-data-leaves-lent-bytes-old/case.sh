# Class: wrong-answer
# Needs: plain use
# Promise: `read-ahead`, bytes that others overwrite are never old once they can have told the job, also by another file.
# Happens: A job reads a file in small pieces. Another process overwrites that, and then fills a block of a sparse file, for which the job waits with
#   `lseek(SEEK_DATA)`. The job's next `read` gives the old bytes, in most rounds. Natively it never does.
# Cause: crates/origin/src/files/loans/mod.rs `news_in` takes only `SEEK_END` for news, so `SEEK_DATA` and `SEEK_HOLE` recall no stale loan. Only read.
# Fix: Take those two for news as well. By reading, `ReadMapped`, the first touch of a page of a mapped file, is missing there too.
# Control: The job has `--no-file-loans`.
# Repeats: 3 of 3 runs; the control holds in 3 of 3
needs python3; build follow
rounds=20
head -c 256K /dev/zero >data; truncate -s 32M filled
write='import os, sys
data, filled = os.open("data", os.O_WRONLY), os.open("filled", os.O_WRONLY)
for line in sys.stdin:
    if not line.strip().isdigit():
        print(line, end="", file=sys.stderr)
        continue
    os.pwrite(data, bytes([int(line)]) * (256 << 10), 0)
    os.pwrite(filled, b"x", int(line) << 20)'
python3 -c 'import os; os.lseek(os.open("filled", os.O_RDONLY), 0, os.SEEK_DATA)' 2>/dev/null && unsure "this file system shows no holes"
timeout -s KILL 100 "$ts" run --nodes 2 ${CONTROL:+--no-file-loans} -- "$dir/follow" $rounds 2>&1 >"$dir/out" | python3 -c "$write"
status=${PIPESTATUS[0]} old=$(cat "$dir/out")
[ "$status" = 0 ] || unsure "status $status"
[ "$old" = 0 ] || bug "status 0, and $old of $rounds reads gave bytes that had been overwritten before the job was told"
holds "each read gave the new bytes"
