# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `only-time`: a stop may cost time, but never a right answer. The documents except a reader whose pipe the script shares, but no known issue does.
# Happens: A batch script with `set -eo pipefail` has `(tessellate run ... && cat footer) | sort -o out`, unless `out` is there. The run is stopped. The subshell
#   ends with its status, `sort` sees the end and writes half a result, and the next submission succeeds with it. With `;` for `&&` it holds.
# Cause: hosts/src/guard/family.rs `readers_of` spares the readers of a pipe that an ancestor may still need, and nothing ends them when that one fails. Only read.
# Fix: While the job is unfinished, have the watch keep that pipe open, and end its readers once its last writer has gone.
# Control: No subshell.
# Repeats: 3 of 3 runs; the control 0 of 3. 10ef0cda has it too.
. "$lib/common/batch.sh"
needs perl
echo '$| = 1; open F, "in"; print scalar <F> for 1..30; mkdir "../signs/waiting"; select undef, undef, undef, 0.01 until -e "../signs/go"; print <F>' >"$dir/tool"
seq 60 >in; run="tessellate run -- perl $dir/tool"
step="($run && cat /dev/null) | sort -n -o out"; [ -z "${CONTROL:-}" ] || step="$run | sort -n -o out"
printf '#!/bin/bash\nset -eo pipefail\nif [ ! -s out ]; then\n%s\nfi\n' "$step" >"$dir/script"; chmod +x "$dir/script"
qsub "$dir/script"
within 40 test -d "$dir/signs/waiting" && within 30 save || unsure "it did not run"
kill -USR1 "$("$ts" status .tessellate/*-* --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["launcher_pid"])')"
finish 50; [ $status != 0 ] || bug "the stopped script has succeeded"
await_sort() { within 20 eval '! pgrep -x sort' || unsure "sort runs on"; }
await_sort; touch "$dir/signs/go"; qsub "$dir/script"; finish; await_sort
[ $status = 0 ] || unsure "the second submission gave $status"
cmp -s out in || bug "the second submission succeeds with $(wc -l <out) of 60 lines"
holds "the native result"
