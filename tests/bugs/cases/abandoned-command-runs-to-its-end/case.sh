# Class: wrong answer
# Promise: as on Linux, where a pipe holds 64 KiB
# Shows: the program reads one line of `seq 1000000 && touch done`, a checkpoint is taken, and the program closes the pipe.
#   On Linux the command dies of SIGPIPE. The checkpoint let it make its file, and the program got its status of 0.
#   Once `seq` has been let finish, Linux's outcome cannot be known, so the job may halt. It must do so before the file is made.
# Control: No checkpoint.
# Limit: 120
build job; mv "$dir/job" "$dir/program"
"$dir/program" "$dir/program" >"$dir/native" && rm ready && [ ! -e done ] || unsure "it fails natively"
"$ts" run -n 2 --job-dir "$dir/job" -- "$dir/program" "$dir/go" >out 2>"$dir/err" & job=$!
within 30 test -e ready || unsure "it did not start"
[ -n "${CONTROL:-}" ] || checkpoint
touch "$dir/go"
ends 30 $job || unsure "it did not end"
cat "$dir/err"
[ -e done ] && bug "the command ran to its end, and the job gave status $status"
[ $status = 125 ] && grep -q SIGPIPE "$dir/err" && holds "the job halted before the command could act"
[ $status = 0 ] && cmp out "$dir/native" || bug "status $status, and pclose gave $(cat out)"
holds "the command was cut short"
