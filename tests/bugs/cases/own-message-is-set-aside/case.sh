# Class: broken promise
# Promise: docs/launching.md: the same command goes on, and a `>` file "ends up whole"
# Shows: with `>out 2>&1`, the launcher's first message is longer than what the program had written. It is taken for another's bytes, with a warning and a stray file.
# Control: another's line there is a new front, so the command is refused and leaves it (part of this case).
. "$lib/twice/lib.sh"
export STEPS="wait $dir/gate"
submit() { exec "$ts" run -n 2 --job-dir "$dir/job" -- "$dir/steps"; }
for line in '' "another's line, which is longer than the program's"; do
  rm -f "$dir/gate" out
  (submit) >out 2>&1 & job=$!
  within 20 grep -q waiting out || unsure "the job did not start"
  stop; touch "$dir/gate"
  (printf %s "$line"; submit) >out 2>&1; status=$?
  if [ -n "$line" ]; then
    [ $status = 125 ] && grep -q "^$line" out || bug "another's line is lost, with status $status"
    "$ts" resume "$dir/job" >>out 2>&1 && grep -qx waiting out || bug "resume did not go on: $(cat out)"
    grep -q longer tessellate-set-aside-* || bug "another's line is lost"
  else
    [ $status = 0 ] || bug "it did not go on: $(cat out)"
    [ "$(ls)" = out ] && [ "$(cat out)" = waiting ] || bug "it left $(echo *), and said: $(cat out)"
  fi
done
holds "only another's bytes were set aside"
