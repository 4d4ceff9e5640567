# Class: broken-promise
# Needs: an ordinary fault
# Promise: `visits`: a longer critical section moves its thread to node 0 and back. Help: `--placement spread` always uses every node.
#   For a job of the brief's size, `overnight`.
# Happens: 64 threads on four nodes take turns at a lock under which they make a system call, and then each computes alone. A checkpoint
#   is taken in the first phase, and one worker is killed. In the second phase each node should have 16 threads, as it has without the kill.
#   All stay on node 0 for the rest of the job, and three nodes idle. This may be the first lead in
#   leads.md: an assembler that did not end after three faults, with 899 of 1,024 threads on node 0.
# Cause: A thread that has come for a lock, or waits at the door for it, has its way home only in its Stay's pass (crates/worker/src/visits/stay.rs).
#   Guest::capture (crates/worker/src/guest/mod.rs:354) leaves that out of the ThreadImage, so the checkpoint has it as one of node 0's, and
#   crates/launcher/src/epoch/start/deal.rs:23 gives it back to that node. Under `spread` nothing ever evens threads out; `auto` did within seconds. Read, and it agrees with `status` and the control.
# Fix: Save a staying thread's home in its image, and deal it there. A stop, `drain`, `join` and a node that is taken back all go through
#   the same code. guest/mod.rs:197 also drops the stay of a thread that forks, and with it the way home (only read).
# Control: No worker is killed.
# Found by: a model that tested the core and wrote none of it
# Repeats: 3 of 3 runs; the control 0 of 2
# Limit: 200
build guest
"$ts" run -n 4 --cores-per-node 1 --job-dir "$dir/job" --placement spread --checkpoint-every 1000h \
  -- "$dir/guest" 64 "$dir/next" "$dir/end" 2> >(tee "$dir/err") >"$dir/out" &
job=$!
layout() { status "[len(node['threads']) for node in s['nodes']]"; }
most() { status "max(len(node['threads']) for node in s['nodes'])"; }
is_at_the_lock() { [ "$(most)" -ge 48 ]; }
is_spread() { [ "$(most)" -le 32 ]; }
within 40 grep -q turns "$dir/err" || unsure "the program did not get going"
within 20 is_at_the_lock || unsure "the threads do not go to their lock: $(layout)"
checkpoint || unsure "no checkpoint"
if [ -z "${CONTROL:-}" ]; then
  kill -9 "$(worker 3)"
  within 30 grep -q 'going on from' "$dir/err" || unsure "no recovery"
fi
touch "$dir/next"
within 40 grep -q computing "$dir/err" || unsure "the second phase did not begin"
sleep 3 # Until `status` is up to date.
within 25 is_spread || bug "28 s after they last shared anything, the threads on each node are still $(layout)"
seen=$(layout)
touch "$dir/end"
ends 60 $job && [ "$status" = 0 ] || unsure "the job did not finish"
holds "the threads went home: $seen"
