# Class: hang
# Needs: plain use
# Promise: `no-hang` and `as-linux`: a program with an interval timer gets on.
# Happens: As in timer-among-idle-threads-stops-the-program, but main ends by pthread_exit. 1,023 threads sleep, and one has a second of work,
#   with a timer of 250 us. It has not ended after 30 s. On busy cores 4 ms was enough. No regression: that fix misses this path.
# Cause: crates/tasks/src/signals.rs:293 (post) calls offer_to_all at every tick once the main thread has gone. Only read; the control fits.
# Fix: Aim the signal at last_ticked, or any living thread, and let pass_on do the rest.
# Control: The pthread_exit: main sleeps too.
# Found by: a model that tried to break these fixes, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
# shellcheck shell=bash disable=SC2154
build job
timeout -s KILL 20 "$dir/job" || unsure "it fails natively"
rm begun
timeout -s KILL 30 "$ts" run --nodes 2 --cores-per-node 1 -- "$dir/job" ${CONTROL:+control}
status=$?
[ -e begun ] || unsure "it did not begin"
[ $status != 137 ] || bug "a second of work has not ended after 30 s"
[ $status = 0 ] || unsure "status $status"
holds "it ended"
