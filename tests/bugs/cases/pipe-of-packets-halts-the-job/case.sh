# Class: lost job
# Promise: docs/files-and-failures.md: standard input from a pipe is "Replayed".
# Shows: the job's input is a pipe that was made with O_DIRECT, which gives one packet for each read. The job halted, and blamed another reader.
# Seen: 3 of 3.
# Limit: 60
needs python3
python3 - "$ts" run --nodes 2 -- dd bs=1000 >out <<'END'
import os, subprocess, sys
reader, writer = os.pipe2(os.O_DIRECT)
for i in range(1, 6): os.write(writer, b'%0299d\n' % i)
os.close(writer)
sys.exit(subprocess.run(sys.argv[1:], stdin=reader).returncode)
END
status=$?
[ $status = 0 ] && seq -f %0299g 5 | cmp - out && holds "all five packets came through"
bug "status $status, with $(wc -l <out) of 5 lines"
