# Class: wrong answer
# Promise: as on Linux
# Shows: as child-makes-name-of-launchers-descriptor, in a job whose commands are not traced: one without checkpoints or a directory, or where the tracer has let go.
# Cause: the program's pid is the launcher's, whose own descriptors must have some number below the same limit.
# Tried: the tracer fails such a call. To trace every job's commands was written and run, and this case then holds. It was given up: a `find` took 16 s for 1.2 s,
#   and the bug stays where tracing is forbidden or has let go. The launcher's first thread, which /proc shows,
#   could have an empty table of its own, but `lsof` would then no longer see the job's files. That was not built.
# Limit: 60
ulimit -n 1024 || unsure "cannot set the limit"
count='for n in $(seq 64 133); do test -f /proc/$PPID/fd/$n && echo $n; done; true'
said=$(timeout 40 "$ts" run -n 2 -- sh -c 'sh -c "$0"; true' "$count") || unsure "it did not run"
[ -z "$said" ] && holds "no name led to another file"
bug "these numbers led to the launcher's files:" $said
