# Class: wrong-answer
# Needs: plain use
# Promise: `as-linux`. compatibility: "The job itself sees the new group, and its signals reach that"
# Happens: The program starts a command, and then calls `setpgid(0, 0)`. The command's `kill 0` reaches the program, which on Linux has left that group.
# Cause: The kernel sends it to the launcher, which is still in the old group, and takes any command's signal for the program.
# Control: the command sends nothing.
build job
# Each run has a new group, which a shell leads. Its pid is the group's.
grouped() { timeout 60 setsid -w bash -c 'trap "echo script" USR1; GROUP=$$ "$@"; echo "status $?"' bash "$@" | xargs; }
for line in 'kill -USR1 0' 'kill -USR1 -$GROUP'; do
  wanted="command spared script status 0"
  [ -z "${CONTROL:-}" ] || line=: wanted="spared status 0"
  [ "$(grouped "$dir/job" "$line")" = "$wanted" ] || unsure "it fails on Linux"
  found=$(grouped "$ts" run --nodes 2 -- "$dir/job" "$line")
  [ "$found" = "$wanted" ] || bug "after $line: $found"
done
holds "the command and the script had the signal, and the program was spared"
