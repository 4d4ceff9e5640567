# Class: lost job
# Promise: as on Linux, where a child can tell that its parent has ended
# Shows: in a job without a directory, `tail --pid` or a shell's loop waits for the program's end. It never saw it, and after 35 s the status was 125.
# Limit: 60
needs tail
declare -A pids ways=(
  [tail]='tail -s .1 -f --pid=$0 /dev/null'
  [kill]='while kill -0 $0; do sleep .2; done'
  [proc]='while [ -d /proc/$0 ]; do sleep .2; done'
)
for way in "${!ways[@]}"; do
  "$ts" run -n 1 -- bash -c 'sh -c "$0; test -e $1.last && : >$1.noticed" $$ & sleep .5; : >$1.last' "${ways[$way]}" $way 2>"$dir/$way" & pids[$way]=$!
done
for way in "${!ways[@]}"; do
  ends 30 ${pids[$way]} || { kill "${pids[@]}"; wait; bug "$way: the watchdog goes on waiting"; }
  [ $status = 0 ] && [ -e $way.noticed ] || bug "$way: status $status: $(cat "$dir/$way")"
done
holds "each saw the program's end, and not before it came"
