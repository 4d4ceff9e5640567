# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `script-ends`, and launching: a stopped run's readers "are then ended, and do not see the end of their input".
# Happens: A batch script has `tessellate run ... > >(sort -o out)`, unless `out` is there. The run is stopped. `sort` sees the end and writes half a result, and
#   the next submission succeeds with it. So it is after a halt, with any words in the script, and for `> >(gzip >out.gz)`, which would be a sound archive.
# Cause: bash forks a redirection's substitution from the process that becomes the launcher. hosts/src/guard/family.rs `everyone` leaves out the launcher and so its
#   children, and `readers_of` never finds them. Only read.
# Fix: Count the children that the launcher had at its start among the script's processes.
# Control: A plain `|`.
# Repeats: 3 of 3 runs; the control 0 of 3. 10ef0cda has it too.
. "$lib/common/batch.sh"
needs perl
echo '$| = 1; open F, "in"; print scalar <F> for 1..30; mkdir "../signs/waiting"; select undef, undef, undef, 0.01 until -e "../signs/go"; print <F>' >"$dir/tool"
seq 60 >in; run="tessellate run -- perl $dir/tool"
step="$run > >(sort -n -o out)"; [ -z "${CONTROL:-}" ] || step="$run | sort -n -o out"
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
