# Class: wrong-answer
# Needs: plain use
# Promise: `as-linux`, `forked-child`: the program gives its native answer. docs/compatibility.md: `RLIMIT_CPU` is enforced on the program, "but not on a forked child"
# Happens: a program lowers its `RLIMIT_CPU` to 1 s, and only waits for 100 forked children, which compute for 20 ms each. On Linux it does all parts. Here it gets SIGXCPU,
#   and gives up with status 0. With a hard limit it is killed. Its `clock()`, `getrusage(RUSAGE_SELF)` and CPU timers count the children too, and `RUSAGE_CHILDREN` lacks that time.
# Cause: crates/worker/src/usage.rs, `usage`: `threads.cpu_time()` sums all threads of the node, with the time in which one plays a child (up to 0.3 s or so of each). 0.3.0 enforces the limit by that clock. Only read.
# Fix: keep a child's time out of the job's process clock, and add it to the children's when it is reaped.
# Control: it sets no limit. The native run is checked first.
# Repeats: 3 of 3 runs; the control 0 of 1
build job
[ "$("$dir/job")" = "100 parts" ] || unsure "it fails natively"
said=$(timeout 100 "$ts" run --nodes 2 -- "$dir/job" ${CONTROL:+free})
case $?:$said in "0:100 parts") holds "it did all parts" ;; 0:*) bug "status 0, with $said of 100" ;; *) unsure "the job failed" ;; esac
