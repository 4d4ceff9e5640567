# Class: wrong-answer
# Needs: plain use
# Promise: `as-linux`, `child-input`: "The status of a command whose pipe was closed unread is Linux's", or the job halts.
# Happens: The program joins `gzip -dc | cut` itself, as Python's manual shows, reads a line, works past a checkpoint, closes the pipe and waits for both.
#   Natively both die of SIGPIPE. Here the last does, and gzip gives 0, which says that the whole file was sent. The README suspects an early end, with no case.
# Cause: origin/src/files/feeds/sigpipe.rs `endings` notes only the pipe's holders and their ancestors, though holders.rs `of` finds the earlier stages too. Only read.
# Fix: Note those stages in `ran_ahead` too: withhold their ends, and give them SIGPIPE's status or halt.
# Control: No checkpoint.
# Repeats: 3 of 3 runs; the control 0 of 3.
needs /usr/bin/python3 gzip
seq 300000 | gzip >reads.gz; mkdir "$dir/tools"
cat >"$dir/tools/p.py" <<'END'
import os, sys, time
from subprocess import PIPE, Popen
p = Popen(["gzip", "-dc", "reads.gz"], stdout=PIPE)
q = Popen(["cut", "-c1-9"], stdin=p.stdout, stdout=PIPE)
p.stdout.close(); q.stdout.readline()
os.write(2, b"waiting\n")
while not os.path.exists(sys.argv[1]): time.sleep(.02)
q.stdout.close()
print(p.wait(), q.wait())
END
native=$(timeout 20 /usr/bin/python3 "$dir/tools/p.py" /) || unsure "it fails natively"
"$ts" run -n 2 --job-dir "$dir/job" --checkpoint-every 1000h -- /usr/bin/python3 "$dir/tools/p.py" "$dir/go" >"$dir/out" 2>"$dir/err" & job=$!
within 60 grep -q waiting "$dir/err" || unsure "it did not start"
[ -n "${CONTROL:-}" ] || within 30 checkpoint || unsure "no checkpoint"
touch "$dir/go"; ends 40 $job || unsure "it did not end"
[ "$status $(cat "$dir/out")" = "0 $native" ] || bug "status $status with $(cat "$dir/out"), and natively $native"
holds "the native answer"
