# Class: wrong-answer
# Needs: plain use
# Promise: `as-linux`. compatibility: "The job itself sees the new group, and its signals reach that"
# Happens: The program forks a helper, and then calls `setpgid(0, 0)`. The helper's `kill(0, ...)` reaches the program too, which on Linux has left that group.
# Cause: `send_to_group` took the launcher's group for the program's, whatever the table said.
# Control: the program stays in the group, and both get the signal.
build job
# Each run has a new group, which a shell leads.
grouped() { setsid -w bash -c '"$@"; exit' bash "$@"; }
[ "$(grouped "$dir/job")" = "helper 1, program 0" ] || unsure "it fails on Linux"
found=$(grouped timeout --foreground 60 "$ts" run --nodes 2 -- "$dir/job" stays) || unsure "status $?"
[ "$found" = "helper 1, program 1" ] || bug "in one group: $found"
[ -z "${CONTROL:-}" ] || holds "both were reached"
found=$(grouped timeout --foreground 60 "$ts" run --nodes 2 -- "$dir/job") || unsure "status $?"
[ "$found" = "helper 1, program 0" ] || bug "$found"
holds "the program was spared"
