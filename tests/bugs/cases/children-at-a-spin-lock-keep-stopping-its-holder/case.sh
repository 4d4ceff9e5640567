# Class: hang
# Needs: plain use
# Promise: `as-linux`, `no-spinning`: a program's own spin lock still works, also between it and its forked children.
# Happens: The program and four forked children each take a compare-and-swap lock in shared memory 400 times, and hold it for 0.2 ms.
#   That took some 6 s before. Now it takes 10 to 20 times as long. `pthread_mutex_t` is spared.
# Cause: crates/worker/src/guest/child/space.rs:76 stops the job at a lost swap, and contest.rs:32 forgets its back-off at each win, so at a lock
#   that changes hands the job is stopped again and again. Only read.
# Fix: Stop the job only if the word has changed between the child's load and its swap, and not when the child expected a value that it never saw.
# Control: The spin lock: it is a mutex.
# Found by: a model that tried to break these fixes, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 3 of 3. The build before these fixes holds in 3 of 3.
build job
said=$(timeout -s KILL 40 "$ts" run --nodes 2 -- "$dir/job" ${CONTROL:+control})
status=$?
[ $status != 137 ] || bug "not done after 40 s"
[ $status = 0 ] || unsure "status $status"
[ "$said" = "2000 turns" ] || bug "$said of 2000"
holds "$said"
