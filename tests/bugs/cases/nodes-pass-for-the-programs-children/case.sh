# Class: lost-job
# Needs: plain use
# Promise: `as-linux` and `one-machine-view`: the program's children are those that it has started.
# Happens: The program tidies up in a usual way: a command sends SIGKILL to the children of its pid. Natively that ends its one helper, and it goes
#   on. Here the launcher's own children have that parent too, so the local nodes are killed, and the job halts. A program that counts its children so
#   finds too many.
# Cause: The program's pid is the launcher's (crates/origin/src/lib.rs, Origin::pid), and the launcher is the parent of the local daemons. By reading,
#   so it is of `ssh` and `srun`; that was not tried.
# Fix: Start the launcher's own helpers so that they have another parent.
# Control: The search by parent: the helper is killed by its pid.
# Found by: a model that tested forks, signals and calls, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
needs pkill
build job
[ "$("$dir/job")" = "done" ] || unsure "it fails natively"
said=$(timeout -s KILL 90 "$ts" run --nodes 2 -- "$dir/job" ${CONTROL:+control})
status=$?
[ $status != 125 ] || bug "the job halted when the program killed its children"
[ "$status $said" = "0 done" ] || unsure "status $status"
holds "it went on"
