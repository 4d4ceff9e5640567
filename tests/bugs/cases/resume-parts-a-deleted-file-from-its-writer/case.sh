# Class: wrong-answer
# Promise: `right-answer`.
# Happens: as `drain-parts-a-deleted-file-from-its-writer`. A recovery should read all 100 lines. After a stop that cannot be, so the job should halt,
#   and go on only on its user's word. It counts 50, and gives 0. A job whose file nobody else has open must go on.
# Limit: 200
here=$here/../drain-parts-a-deleted-file-from-its-writer build program
start() {
  rm -f "$dir/go"; exec 5>spool; seq 50 >&5; [ -z "${1:-}" ] || exec 5>&-
  "$ts" run -n 2 --job-dir "$dir/job" -- "$dir/program" "$dir/go" >out 5>&- & job=$!
  within 30 test ! -e spool && checkpoint || unsure "no checkpoint"
}
stop() { kill $job; ends 60 $job && [ $status = 143 ] || unsure "it did not stop"; touch "$dir/go"; }
start; kill -9 "$(worker 0)"
has_recovered() { [ "$(status "s['state'], s['epoch'] > 0")" = "running True" ]; }
within 60 has_recovered || bug "it did not recover"
seq 50 >&5; touch "$dir/go"; wait $job
[ "$? $(cat out)" = "0 100" ] || bug "after a recovery it counted $(cat out) lines of 100"
start; stop; seq 50 >&5
"$ts" resume "$dir/job" >>out 5>&-
[ "$? $(cat out)" = "125 " ] || bug "after a stop it counted $(cat out) lines of 100"
"$ts" resume "$dir/job" --keep-new-files >>out 5>&- && [ "$(cat out)" = 50 ] || bug "the user's word did not do"
start alone; stop
"$ts" resume "$dir/job" >>out && [ "$(cat out)" = 50 ] || bug "a job with a file of its own did not go on"
holds "it read every line, or halted"
