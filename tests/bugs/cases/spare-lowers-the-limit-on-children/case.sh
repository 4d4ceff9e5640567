# Class: wrong-answer
# Needs: an ordinary fault
# Limit: 180
# Promise: `only-time`, killing a node may cost time, but never a right answer.
# Happens: The first node is lost, and the one that takes its place has `ulimit -n 128`. The program's next phase forks 120 children, and got EAGAIN at
#   about 80. It made do with those, and ended with status 0. It should have all of them, or halt.
# Control: No node is killed.
build takes-all; start_daemons 3
[ "$(ulimit -Hn)" -ge 1024 ] || unsure "needs a limit of 1,024 descriptors"
printf '#!/bin/sh\nulimit -n 128 && exec "%s" "$@"\n' "$ts" >"$dir/limited"; chmod +x "$dir/limited"
for i in 1 2; do kill -9 "${daemons[i]}"; wait "${daemons[i]}"; ts=$dir/limited start_daemon $i; done
"$ts" run --hosts "$hosts" --spares 1 --key "$dir/key" --max-wait 5s --job-dir "$dir/job" \
  -- "$dir/takes-all" children 120 >"$dir/out" 2> >(cat >"$dir/err") & job=$!
within 30 grep -qx started "$dir/err" && checkpoint || unsure "no checkpoint: $(cat "$dir/err")"
if [ -z "${CONTROL:-}" ]; then
  kill -9 "${daemons[0]}"
  within 60 grep -q 'going on from' "$dir/err" || unsure "no recovery: $(cat "$dir/err")"
fi
touch gate; ends 90 $job || unsure "the job has not ended"
cat "$dir/err"
[ $status = 125 ] && [ -z "${CONTROL:-}" ] && [ ! -s "$dir/out" ] && holds "it halted: $(tail -n 1 "$dir/err")"
[ $status = 0 ] || unsure "status $status"
[ "$(cat "$dir/out")" = 120 ] || bug "status 0, and $(cat "$dir/out") for 120"
holds "120"
