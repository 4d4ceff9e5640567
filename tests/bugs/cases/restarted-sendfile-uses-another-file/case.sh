# Class: wrong answer
# Promise: as on Linux, a call that waits keeps its file, whatever becomes of the descriptor
# Shows: a thread waits in `sendfile` for room in a pipe. Another puts a second file under the pipe's number. After a checkpoint the bytes go to that file.
# Limit: 60
build waiter
"$ts" run -n 2 --job-dir "$dir/job" -- "$dir/waiter" "$dir/go" >"$dir/said" & job=$!
within 20 test -e ready || unsure "it did not start"
checkpoint || unsure "no checkpoint"
touch "$dir/go"; ends 30 $job || unsure "it did not end"
[ "$(cat "$dir/said")" = waited ] && holds "it waited for its own file"
bug "it said '$(cat "$dir/said")'"
