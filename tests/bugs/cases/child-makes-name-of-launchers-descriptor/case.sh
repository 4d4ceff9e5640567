# Class: wrong answer
# Promise: as on Linux
# Shows: a command makes the name /proc/$PPID/fd/N for itself, where N is not among the low numbers that the launcher keeps clear: here, the first 64.
#   The command opens the launcher's descriptor N, which is another file.
# Seen: at 455349fc.
# Limit: 60
ulimit -n 1024 || unsure "cannot set the limit"
build job
[ "$("$dir/job")" = 0 ] || unsure "the native run failed"
timeout 40 "$ts" run -n 2 --job-dir "$dir/job.d" -- "$dir/job" >out || unsure "it did not run"
[ "$(cat out)" = 0 ] && holds "no name led to another file"
bug "$(cat out) of 70 names led to another of the launcher's files"
