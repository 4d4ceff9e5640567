# Class: lost job
# Promise: docs/children.md: a command that only writes to the program is let finish early
# Shows: as no-checkpoint-while-child-runs, but the program reads the pipe by the name /dev/fd/N, as a library that wants a path does.
# Seen: at 455349fc.
# Limit: 120
build job; mv "$dir/job" "$dir/program"
"$ts" run -n 3 --job-dir "$dir/job" -- "$dir/program" "$dir/go" >out & job=$!
within 30 test -e ready || unsure "it did not start"
checkpoint || bug "no checkpoint while the command waited to write"
kill -9 "$(worker 1)" || unsure "no worker"
has_recovered() { [ "$(status "s['state'], s['recoveries']")" = "running 1" ]; }
within 60 has_recovered || bug "it did not recover"
touch "$dir/go"; ends 30 $job || bug "it did not end"
[ "$status $(cat out)" = "0 sum 5000050000 status 0" ] && holds "it finished"
bug "status $status: $(cat out)"
