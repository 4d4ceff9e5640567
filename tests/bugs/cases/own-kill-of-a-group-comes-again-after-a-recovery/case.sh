# Class: wrong-answer
# Promise: `together`: after a recovery the program goes on from its checkpoint, with nothing from after it.
# Shows: the program sends SIGKILL to its forked child's group, and a node is lost before that child has gone. After the recovery the child dies before it is sent anything.
# Control: CONTROL=1 loses no node.
build job
"$ts" run -n 3 --job-dir "$dir/job-dir" -- "$dir/job" "$dir/go" "$dir/end" >out 2>"$dir/said" & launcher=$!
status() { "$ts" status "$dir/job-dir" --json | python3 -c "import json,sys; s=json.load(sys.stdin); print($1)"; }
within 30 grep -q ready "$dir/said" && "$ts" checkpoint "$dir/job-dir" || unsure "no checkpoint: $(cat "$dir/said")"
# The child's threads cannot end while their process is stopped.
child=$(pgrep -P "$(worker 0)") && kill -STOP "$child" || unsure "the child has no process"
touch "$dir/go"; within 30 grep -q killed "$dir/said" || unsure "it sent no signal"
if [ -z "${CONTROL:-}" ]; then
  rm "$dir/go"; kill -KILL "$(worker 2)"
  has_recovered() { [ "$(status "s['epoch'] > 0 and s['state']")" = running ]; }
  within 60 has_recovered || unsure "it did not recover"
  sleep 2
else
  kill -CONT "$child"
fi
touch "$dir/go" "$dir/end"
ends 60 $launcher || unsure "it did not end"; cat "$dir/said"
[ "$status $(cat out)" = "0 lived" ] || bug "status $status: $(cat out)"
holds "the child lived until it was killed"
