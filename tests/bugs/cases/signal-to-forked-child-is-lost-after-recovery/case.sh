# Class: hang
# Promise: docs/children.md: after a rollback, "Neither can tell that anything has happened"
# Shows: a node fails, and later an operator ends one of the program's forked children by its pid. That pid was gone, so the parent waited for ever.
#   The other child, which starts a program after the recovery, must keep its pid too.
# Limit: 90
build job; mv "$dir/job" "$dir/program"
"$ts" run -n 3 --job-dir "$dir/job" -- "$dir/program" "$dir/go" >out 2>"$dir/err" & pid=$!
within 20 grep -q '^child' "$dir/err" && checkpoint || unsure "it did not start"
kill -9 "$(worker 1)"; within 30 grep -q 'going on' "$dir/err" || unsure "there was no recovery"
kill -TERM "$(sed -n 's/^child //p' "$dir/err")" || bug "the child's pid is gone"
touch "$dir/go"
ends 30 $pid || bug "the parent still waits"
[ "$status $(cat out)" = "0 signal 15, same pid 1" ] && holds "both kept their pids"
bug "status $status: $(cat out)"
