# Class: lost job
# Promise: docs/promises.md: `Finishes`. docs/children.md admits the limit
# Shows: the program waits for a command that is busy with something other than writing to it. No checkpoint is taken meanwhile, and the loss of
#   one node halts the job with status 125. The same holds for a writer with more output than there is room to spool,
#   and for one that writes to a named pipe, a socket, a pipe in an epoll set, or a pipe that a child has open for reading too.
# Cause: a running program cannot be saved, and only one that waits for room in a pipe can be let finish (crates/origin/src/files/feeds).
# Tried: no more than that. To keep it alive through a rollback is wrong if it uses a file of the job's, and gives a checkpoint that no new launcher can use.
# Limit: 90
"$ts" run -n 3 --job-dir "$dir/job" --checkpoint-every 300ms -- bash -c "sh -c 'touch begun; until [ -e $dir/go ]; do sleep .1; done'; echo done" >out & job=$!
within 30 test -e begun || unsure "it did not start"
kill -9 "$(worker 1)" || unsure "no worker"
within 10 gone $job; touch "$dir/go"
ends 30 $job || unsure "it did not end"
[ "$status $(cat out)" = "0 done" ] && holds "it finished"
bug "status $status after the loss of one node"
