# Class: wrong-answer
# Promise: `workflow`, `only-time`: a stop never costs the right answer.
# Happens: A program opens its output anew for each part. As the job is stopped, an engine deletes that output, and the program makes it again before it stands still. The stop leaves that stump, which `make` takes for finished, and saves it as the whole output.
# Cause: A loss was noted only if the name was still missing at the cut.
. "$here/turns.sh"
[ "$(stat -c %W .)" != 0 ] || unsure "needs times of birth"
# A signal is blamed only for what happens within a second of it.
set_up() {
  rm -rf ../signs/* "$dir/job" "$dir/err" out
  begin 'append out first' 'meet one' 'append out second' 'meet two' out
  save_at one; rm out; began=${EPOCHREALTIME/./}; pass one; at two; kill $job
  within 30 eval 'gone $job'; took=$((${EPOCHREALTIME/./} - began))
  wait $job; [ ! -e out ] || [ $took -lt 950000 ]
}
for attempt in {1..20}; do set_up && break; [ $attempt != 20 ] || unsure "the stops were too slow"; done
cat "$dir/err"
[ ! -e out ] || bug "the stop has left: $(xargs <out)"
pass two; run; ends 40 $job || unsure "the job did not end"
[ "$status $(xargs <out)" = "0 first second" ] || bug "status $status, with: $(xargs <out)"
holds "the whole output"
