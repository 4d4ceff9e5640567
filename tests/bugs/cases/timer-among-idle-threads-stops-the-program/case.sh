# Class: hang
# Needs: plain use
# Promise: `no-hang` and `as-linux`: a program with an interval timer gets on.
# Happens: 1,024 threads sleep. The main thread has a timer of 2 ms, whose handler only counts, and under a second of work. Natively it ends at once,
#   and so it does here without the sleepers. With them it has not ended after 40 s, and nothing is said. On three cores, 32 sleepers and 1 ms are
#   enough. So are 1,024 and 10 ms, if the main thread blocks the signal and two workers compute. There are no mutexes and no visits, so this is not
#   timer-stops-a-thread-among-stays.
# Cause: crates/tasks/src/signals.rs:330 (offer_to_all) pokes every other thread whenever the main one blocks the signal, as it does in its own
#   handler. Each of them wakes and makes a call to the origin. That takes longer than the period, so the next tick again finds the handler running,
#   and it never ends. Only read; gdb shows the sleepers in Take, and the control fits.
# Fix: Offer a signal to one thread at a time, and remember who has shown that it blocks it.
# Control: The sleeping threads.
# Found by: a model that tested forks, signals and calls, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
build job
timeout -s KILL 20 "$dir/job" || unsure "it fails natively"
rm begun
timeout -s KILL 40 "$ts" run --nodes 2 --cores-per-node 1 --visits never -- "$dir/job" ${CONTROL:+control}
status=$?
[ -e begun ] || unsure "it did not begin"
[ $status != 137 ] || bug "a second of work has not ended after 40 s"
[ $status = 0 ] || unsure "status $status"
holds "it ended"
