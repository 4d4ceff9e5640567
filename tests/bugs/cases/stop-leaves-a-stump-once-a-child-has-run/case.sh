# Class: wrong-answer
# Needs: plain use
# Promise: `workflow`, `same-command`: the engine's next run goes on with a stopped job.
# Happens: A job has run a command since its checkpoint. An engine deletes an output that the job's command does not name, and the program appends to it again before the stop. The stump stays, and is saved as the whole output.
# Control: Nothing is deleted.
. "$here/turns.sh"
out=result options=--rerun-children
# The stop counts as the reason for a second, so a slower trial says nothing.
set_up() {
  rm -rf ../signs/* "$dir/job" "$dir/err" $out
  begin "append $out first" 'meet one' 'sh true' 'meet two' "append $out second" 'meet three'
  save_at one; pass one; at two; sleep 1.2; rm $out; began=${EPOCHREALTIME/./}; pass two; at three; kill $job
  within 30 eval 'gone $job'; took=$((${EPOCHREALTIME/./} - began))
  wait $job; [ ! -e $out ] || [ $took -lt 950000 ]
}
for attempt in {1..20}; do set_up && break; [ $attempt != 20 ] || unsure "the stops were too slow"; done
cat "$dir/err"
[ ! -e $out ] || bug "the stop has left: $(xargs <$out)"
pass three; run; ends 40 $job || unsure "the job did not end"
[ "$status $(xargs <$out)" = "0 first second" ] || bug "status $status, with: $(xargs <$out)"
holds "the whole output"
