# Class: hang
# Promise: docs/launching.md: with --binary, the script runs as it would without Tessellate
# Shows: `tessellate run --binary NAME -- SCRIPT 2> >(tee log)` never ends.
# Control: it still waits for what the script has left running, and gives the script's status (part of this case).
# Limit: 60
"$ts" run --nodes 1 --binary seq -- bash -c 'seq 3 >out; { sleep 1; touch late; } & exit 7' 2> >(tee log) &
ends 30 $! || bug "it was still running after 30 s"
[ "$status:$(wc -l <out)" = 7:3 ] && [ -e late ] || bug "status $status, with: $(ls)"
holds "it ended with its script"
