# Class: wrong answer
# Promise: as on Linux, where one read takes all that a pipe holds
# Shows: a checkpoint is due while a command runs. The program waits for the command, whose 48 KiB fit in the pipe, and then reads once.
# Limit: 90
build job; mv "$dir/job" "$dir/program"
"$ts" run -n 2 --job-dir "$dir/job" --checkpoint-every 200ms -- "$dir/program" >out & job=$!
ends 60 $job && [ $status = 0 ] || unsure "it did not run"
[ "$(cat out)" = 49152 ] && holds "the read got everything"
bug "the read got $(cat out) of 49152 bytes"
