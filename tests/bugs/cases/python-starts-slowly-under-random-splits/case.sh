# Class: broken promise
# Promise: docs/promises.md, `RunsAgainSoon`, as the fault campaign checks it: the program takes a step within 10 s
# Shows: under two options that exist only for tests, Python takes about 70 s to reach its first line. A failure meanwhile starts that again.
# Cause: its one thread runs all the while, but is moved every 20 ms, and a quarter of the pages that it then misses are split.
#   In 40 s it made 170,000 misses, and its code runs translated wherever it touches such a page.
# No fix is wanted that makes those options gentler, since other tests rely on them.
# Seen: every time. Control: without those options (part of this case).
python=$(python3 -c 'import sys; print(sys.executable)')
"$ts" run --nodes 3 --placement spread -- "$python" -c '' || unsure "Python does not run"
timeout -s KILL 10 "$ts" run --nodes 3 --placement spread --migrate-every 20ms --split-at-random -- "$python" -c 'import argparse, hashlib, json, subprocess'
status=$?
[ $status = 137 ] && bug "Python has not started in 10 s"
[ $status = 0 ] || unsure "it ended with status $status"
holds "Python started"
