# Class: wrong answer
# Promise: as on Linux, where a pipe holds 64 KiB
# Shows: the program reads one line of `seq 1000000 && touch done`, a checkpoint is taken, and the program closes the pipe.
#   On Linux, and at b3363f6, the command dies of SIGPIPE. Here it has made its file, and its status is 0.
# Cause: the fix of no-checkpoint-while-child-runs lets such a command finish (crates/origin/src/files/feeds).
# Tried: two ways to mend it at the close were weighed, and neither was built. The status that Linux would give cannot be known: there `seq` dies of signal 13,
#   a shell around it exits with 141, Python with 1, and `seq 1000000; true` with 0. A halt comes after the file is committed, and would hit each program that harmlessly stops reading.
#   Whether the program will read on is not known at the checkpoint, and a checkpoint cannot hold a running command.
#   So the other choice is the old bug. pipe(7) tells programs not to rely on a pipe's capacity.
# Limit: 120
build job; mv "$dir/job" "$dir/program"
"$ts" run -n 2 --job-dir "$dir/job" -- "$dir/program" "$dir/go" >out & job=$!
within 30 test -e ready || unsure "it did not start"
checkpoint; touch "$dir/go"
ends 30 $job && [ $status = 0 ] || unsure "it did not end"
[ -e done ] && bug "the command ran to its end, with status $(cat out)"
holds "the command was cut short"
