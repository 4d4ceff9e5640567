# Class: lost data
# Promise: as on Linux, where a child of `vfork` outlives its parent
# Shows: a program exits while the child of a `posix_spawn` waits to open a named pipe, which a forked child opens a second later. The command never runs,
#   and the status is 0.
# Control: the native run, which is checked first.
# Limit: 120
build job
"$dir/job"
within 20 test -s copy || unsure "it fails natively"
rm ./*
timeout -s KILL 40 "$ts" run --nodes 2 -- "$dir/job"
status=$?
within 3 test -s copy && holds "the command ran"
bug "the status is $status, and the command did not run"
