# Class: wrong answer
# Promise: as on Linux, where a pipe holds 64 KiB
# Shows: the program reads one line of `seq 1000000 && touch done`, a checkpoint is taken, and the program closes the pipe.
#   On Linux, and at b3363f6, the command dies of SIGPIPE. Here it has made its file, and its status is 0.
# Cause: the fix of no-checkpoint-while-child-runs lets such a command finish (crates/origin/src/files/feeds).
# Tried: nothing. Whether the program will read on is not known at the checkpoint, and a checkpoint cannot hold a running command.
#   So the other choice is the old bug. pipe(7) tells programs not to rely on a pipe's capacity.
# Limit: 120
build job; mv "$dir/job" "$dir/program"
"$ts" run -n 2 --job-dir "$dir/job" -- "$dir/program" "$dir/go" >out & job=$!
within 30 test -e ready || unsure "it did not start"
checkpoint; touch "$dir/go"
ends 30 $job && [ $status = 0 ] || unsure "it did not end"
[ -e done ] && bug "the command ran to its end, with status $(cat out)"
holds "the command was cut short"
