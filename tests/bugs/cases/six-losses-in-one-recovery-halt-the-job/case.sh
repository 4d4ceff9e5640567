# Class: lost-job
# Needs: an ordinary fault
# Promise: `finishes`: a failure during a recovery starts it over. `waits`: a job waits out an outage. `halt-causes`, docs/failures.md:
#   it halts after 30 recoveries with no checkpoint between. No document names a limit of six.
# Happens: Seven of 16 machines go down one after another, each while the job is loading after the last, as when a rack is shut down or
#   machines are restarted in turn. Nine are left, with a copy of everything and room for it. The job should go on with those, as it does
#   if the same seven go at once. It halts at the sixth, with status 125: "cannot recover: it has failed again and again", and lies idle
#   until somebody resumes it. First seen with 1,024 threads on 32 nodes, of which ten were restarted blindly, 0.7 s apart. A heap of
#   240 GB loads for far longer, so losses that are tens of seconds apart should do it there.
# Cause: crates/launcher/src/driver.rs:24 and :223 count every epoch that ends before threads run, and the one before those, whatever
#   ended it. The sixth halts the job (:246), though each had another cause, which is gone. Read, and it agrees with the message and the count.
#   split-between-nodes-halts-the-job meets the same limit, but a cure that only spares quarrels would leave this.
# Fix: Do not count an attempt that lost a node which had not failed before. When hope runs out, back off and wait, and do not halt.
#   FRUITLESS_EPOCHS has the same flaw: a restart of 32 nodes in turn is over 30.
# Control: The same seven machines go down at once.
# Found by: a model that tested the core and wrote none of it
# Repeats: 3 of 3 runs; the control 0 of 2
# Limit: 200
build guest
start_daemons 16
"$ts" run --hosts "$hosts" --key "$dir/key" --job-dir "$dir/job" --memory-per-node 64M --placement spread \
  -- "$dir/guest" "$dir/go" 2> >(tee "$dir/err") >"$dir/out" &
job=$!
within 40 grep -q filled "$dir/err" || unsure "the program did not get going"
checkpoint || unsure "no checkpoint"
# Sets $workers. It starts no process, since a recovery of this small heap is soon over.
workers_of() {
  local list pids
  workers=()
  for list in /proc/"${daemons[$1]}"/task/*/children; do pids=(); read -ra pids <"$list"; workers+=("${pids[@]}"); done 2>/dev/null
}
go_down() { workers_of "$1"; kill -9 "${daemons[$1]}" "${workers[@]}"; }
# Each attempt to recover starts a new worker on the last node.
tries_again() {
  workers_of 15
  for pid in "${workers[@]}"; do [[ $old == *" $pid "* ]] || return 0; done
  return 1
}
for node in 0 1 2 3 4 5 6; do
  workers_of 15
  old=" ${workers[*]} " end=$((SECONDS + 15))
  go_down $node
  until [ -n "${CONTROL:-}" ] || [ ! -d /proc/$job ] || [ $SECONDS -ge $end ] || tries_again; do :; done
done
touch "$dir/go"
ends 60 $job || bug "the job does not go on: $(tail -n 1 "$dir/err")"
[ "$status:$(cat "$dir/out")" = 0:right ] && holds "it finished on the nine machines that were left"
bug "status $status: $(tail -n 1 "$dir/err")"
