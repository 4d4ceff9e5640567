# Class: lost-job
# Needs: two ordinary faults
# Promise: tests/bugs/README.md: "Whole copies can always be resumed".
# Happens: Node 0 of two is down, so the job is resumed with --hosts naming only node 1. That loses its disk, and node 0 comes back with all of the last
#   checkpoint. `resume --trust-copy` should go on from it.
# Cause: node 1 is the whole roll, and half of that must be fenced.
needs python3
here=$lib/common build halves
start_daemons 2
"$ts" run --hosts "$hosts" --key "$dir/key" --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/halves" out "$dir/gate" >/dev/null & job=$!
within 30 grep -q first out && checkpoint || unsure "no checkpoint"
stop() { kill $job; ends 40 $job && [ $status = 143 ] || unsure "the job did not stop"; }
end_daemon() { kill -9 "${daemons[$1]}"; wait "${daemons[$1]}" 2>/dev/null; }
is_alone() { [ "$(status "s['state'], len(s['nodes'])")" = "running 1" ]; }
stop; end_daemon 0
"$ts" resume "$dir/job" --hosts "${hosts#*,}" >/dev/null & job=$!
within 40 is_alone || unsure "the job was not resumed"
stop; end_daemon 1; rm -r "$dir/s1"; start_daemon 0; start_daemon 1; touch "$dir/gate"
"$ts" resume "$dir/job" --hosts "$hosts" --trust-copy >/dev/null && [ "$(xargs <out)" = "first half second half" ] || bug "it did not go on"
holds "it went on from the copy that is left"
