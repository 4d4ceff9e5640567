# Class: hang
# Promise: docs/children.md: each access to shared memory "takes about a quarter of a millisecond"
# Shows: forked-child-addition-starves on four cores, with a busy thread for each. The child's 6,000 accesses take over a minute.
# Control: the native run (part of this case).
# Limit: 120
[ "$(nproc)" -ge 4 ] || unsure "needs four cores"
needs python3
python3 -c 'import os; os.sched_setaffinity(os.getppid(), sorted(os.sched_getaffinity(0))[:4])' || unsure "cannot keep to four cores"
here=$here/../forked-child-addition-starves
. "$here/case.sh"
