# Class: lost-data
# Needs: plain use
# Promise: `drain-join`: no work is lost, and it is no rollback. `files`, `only-time`
# Happens: the user moves a job's open output by `ln` and `rm`, and a node is then drained and another joins. The rest should reach that file, as it does after `mv`.
#   It goes to a copy without a name. The status is 0, with no warning. So it is if the program itself unlinks one of an older file's two names.
# Cause: origin/src/files/saved/capture.rs:118 takes a file for deleted if the name that it was opened by has gone, though it has a link. Only read.
# Fix: a launcher that lives keeps the inode of every nameless file. A new one must find the other name, or halt.
#   `adopted-job-writes-a-copy-of-its-linked-file` has the same cause.
# Control: no node is drained or joins. A drain alone holds too: the second new epoch parts them.
# Repeats: 3 of 3 runs; the control 0 of 3
build program
"$ts" run -n 3 --job-dir "$dir/job" -- "$dir/program" "$dir/go" >/dev/null & job=$!
within 30 grep -q first draft && ln draft out && rm draft || unsure "it did not start"
[ -n "${CONTROL:-}" ] || { "$ts" drain "$dir/job" 2 && "$ts" join "$dir/job"; } || unsure "the drain or the join failed"
touch "$dir/go"
ends 40 $job && [ $status = 0 ] || unsure "it did not finish"
[ "$(cat out)" = "first second" ] && holds "the output is whole"
bug "status 0, and the output is only: $(cat out)"
