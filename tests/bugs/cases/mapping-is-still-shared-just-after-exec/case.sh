# Class: lost-job
# Needs: plain use
# Promise: `as-linux`. children: taking rights away from a shared mapping is refused only "while a child shares it"
# Happens: A forked worker calls `execve`. Its parent learns that from a pipe, and calls `mprotect` on their shared page. The job halts, since a child "shares" it.
# Cause: The child's descriptors are closed at `execve`, but its layout stays in the table until its old memory has been freed.
# Control: the parent first waits for the command's end.
build job
when=begun; [ -z "${CONTROL:-}" ] || when=reaped
[ "$("$dir/job" $when)" = 30 ] || unsure "it fails on Linux"
found=$(timeout 100 "$ts" run --nodes 2 -- "$dir/job" $when 2>&1)
case $?:$found in 0:*30) holds "it finished" ;; 125:*"child shares"*) bug "the job halts over a child that runs another program" ;; *) unsure "$found" ;; esac
