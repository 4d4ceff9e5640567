# Class: wrong-answer
# Needs: plain use
# Promise: `as-linux`: /proc/PID/exe of the program is the program.
# Happens: The program starts a helper copy of itself by fork and execve of /proc/PID/exe. Natively that runs. Here execve succeeds and runs
#   `tessellate` with the helper's arguments. So it does with the child's own pid.
# Cause: crates/origin/src/process/exec.rs:151 knows only the spelling /proc/self/exe. Only read; the control fits.
# Fix: Resolve the path as `open` does. That covers /proc/thread-self/exe and links too.
# Control: The pid: it uses /proc/self/exe.
# Found by: a model that tested forks, signals and calls, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
build job
native=$("$dir/job" ${CONTROL:+control}) || unsure "it fails natively"
said=$(timeout -s KILL 30 "$ts" run --nodes 2 -- "$dir/job" ${CONTROL:+control}) || unsure "the job failed"
[ "$said" = "$native" ] || bug "$said; natively $native"
holds "$said"
