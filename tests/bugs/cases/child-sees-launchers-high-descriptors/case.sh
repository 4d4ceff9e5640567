# Class: wrong answer
# Promise: as on Linux
# Shows: the program gives a command the name /proc/PID/fd/N, where N is not among the low numbers that the launcher keeps clear: here, the first 64.
#   The command opens the launcher's descriptor N, which is another file. There is a warning.
# Limit: 60
ulimit -n 1024 || unsure "cannot set the limit"
build job
[ "$("$dir/job")" = 0 ] || unsure "the native run failed"
timeout 40 "$ts" run -n 2 --job-dir "$dir/job.d" -- "$dir/job" >out 2>err; status=$?
cat err
[ $status = 0 ] || bug "status $status"
[ "$(cat out)" = 0 ] && holds "no name led to another file"
bug "$(cat out) of 70 names led to another of the launcher's files"
