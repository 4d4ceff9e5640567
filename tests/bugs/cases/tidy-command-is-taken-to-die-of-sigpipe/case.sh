# Class: wrong-answer
# Promise: `as-linux`: a command's status is the one that Linux would give.
# Happens: A command catches the fatal signals, as `sort` does, but then exits with 3. A checkpoint lets it finish, and the program closes its pipe unread.
#   `pclose` gives the status of SIGPIPE.
# Cause: crates/origin/src/files/feeds/sigpipe.rs, dies_of_it, takes such a handler to raise its signal again.
# Control: No checkpoint.
build tidy; build job; mv "$dir/job" "$dir/program"
"$ts" run -n 2 --job-dir "$dir/job" -- "$dir/program" "$dir/go" / "$dir/tidy" >out & job=$!
within 60 test -e ready || unsure "it did not start"
[ -n "${CONTROL:-}" ] || checkpoint || unsure "no checkpoint"
touch "$dir/go"
ends 60 $job || unsure "it did not end"
[ "$status $(cat out)" = "0 768" ] || bug "status $status, and pclose gave $(cat out) for 768"
holds "the status is Linux's"
