# Class: wrong-answer
# Promise: `as-linux`. compatibility: "The job itself sees the new group, and its signals reach that"
# Happens: The program starts a command that is not traced, and then calls `setpgid(0, 0)`. The command's `kill 0` reaches the program, which on Linux has left that group.
# Cause: The kernel sends it to the launcher, which is still in the old group, and takes any command's signal for the program.
# Control: the command sends signal 0.
build job
number=$(kill -l USR1); [ -z "${CONTROL:-}" ] || number=0
# Each run has a new group, which a shell leads.
grouped() { timeout 60 setsid -w bash -c 'trap : USR1; "$@"; exit' bash "$@"; }
[ "$(grouped "$dir/job" "$number")" = spared ] || unsure "it fails on Linux"
found=$(grouped "$ts" run --nodes 2 -- "$dir/job" "$number" 2>"$dir/err"); status=$?
[ "$status$found" = 125 ] && grep -q "cannot be traced" "$dir/err" && holds "the job halted first"
[ $status = 0 ] || unsure "status $status"
[ "$found" = spared ] || bug "the program was $found"
holds "the program was spared"
