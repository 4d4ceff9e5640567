# Class: wrong-answer
# Needs: plain use
# Promise: `as-linux`: one `kill` of a process group gives each member the signal once.
# Happens: The program starts two commands in one group, as a shell does for a pipeline, and forks a third member. It signals the group once. Natively
#   each member counts one signal. Here all but the leader count two. So a second SIGINT or SIGTERM, which many tools take for "quit without saving",
#   can come of one.
# Cause: crates/tasks/src/send.rs:96 signals the real group for its leader, and then each other member again. A forked member gets one from the table
#   and one through its placeholder. Only read; the control fits.
# Fix: Signal each member by one way only. See group-kill-misses-a-commands-children.
# Control: The group: each is signalled by its pid.
# Found by: a model that tested forks, signals and calls, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
build job
native=$("$dir/job" ${CONTROL:+control}) || unsure "it fails natively"
said=$(timeout -s KILL 30 "$ts" run --nodes 2 -- "$dir/job" ${CONTROL:+control}) || unsure "the job failed"
[ "$said" = "$native" ] || bug "$said; natively $native"
holds "$said"
