# Class: wrong answer
# Promise: as on Linux
# Shows: as child-makes-name-of-launchers-descriptor, in a job whose commands are not traced: one without checkpoints or a directory, or where the tracer has let go.
# Limit: 60
ulimit -n 1024 || unsure "cannot set the limit"
count='for n in $(seq 3 200); do test -L /proc/$PPID/fd/$n && echo $n; done; true'
said=$(timeout 40 "$ts" run -n 2 -- sh -c 'sh -c "$0"; true' "$count") || unsure "it did not run"
[ -z "$said" ] && holds "no name led to another file"
bug "these numbers led to the launcher's files:" $said
