# Class: lost job
# Promise: as on Linux, where the last store to a byte of a file wins
# Shows: a Python program shares an array with a worker of the `spawn` kind. The worker overwrites it, and the program fills it again. The job halts.
# Seen: at a41f385. Control: the native run, which is checked first, and 13fc655.
# Limit: 120
needs python3
python=$(python3 -c 'import sys; print(sys.executable)')
[ "$("$python" "$here/job.py")" = 5150 ] || unsure "it fails natively"
found=$("$ts" run --nodes 2 -- "$python" "$here/job.py")
found=$?:$found
[ "$found" = 0:5150 ] && holds "the second worker saw the new numbers"
bug "the status and the output are '$found', for '0:5150'"
