# Class: hang
# Needs: plain use
# Promise: `as-linux`, `no-hang`, and the brief's 1,024 threads
# Happens: a program caps itself at 240 GB by `setrlimit`, as SPAdes does. Its 1,024 threads then map five buffers each. That takes 62 s on four cores, and
#   took 0.7 s before 4227af23, as it still does with no limit. It grows as the square of the threads: 2.8 s for 256, 11 s for 512. Nothing is said. A regression.
# Cause: `admit` (linux/src/memory/limits.rs:53) takes the job's one turn for every mapping, however far off the limit. Each who waits for it is in `wait_until`
#   (origin/src/process/mod.rs:322), and every BeginTurn and EndTurn wakes them all by `notify_all`. Read, and it fits the square.
# Fix: take no turn while `Spend` has headroom, and count what has been spent but not yet mapped. Hand the turn to one waiter. File mappings wait in the same way.
# Control: it sets no limit.
# Repeats: 6 of 6 runs; the control 0 of 2
# Limit: 300
build job
limit=limit; [ -z "${CONTROL:-}" ] || limit=
said=$(timeout --foreground 280 "$ts" run --nodes 4 --placement spread -- "$dir/job" $limit); status=$?
case $status:$said in
  0:all*) holds "$said" ;;
  1:all*) bug "$said, under a limit" ;;
esac
unsure "status $status"
