# Class: wrong answer
# Promise: docs/failures.md: "A failure costs time, and never the right answer."
# Shows: `tessellate resume DIR --standby >standby.log`, or under nohup. After the takeover the program's output went into that log, and the real output stayed short, with status 0.
# Seen: 3 of 3.
# Limit: 120
build halves
start_daemons 2
"$ts" run --hosts "$hosts" --key "$dir/key" --job-dir "$dir/job" -- "$dir/halves" go 5 >out 2>"$dir/err" & launcher=$!
within 30 grep -q half "$dir/err" && checkpoint || unsure "no checkpoint"
"$ts" resume "$dir/job" --standby >"$dir/standby.log" & standby=$!
kill -9 $launcher; wait $launcher
touch go
ends 90 $standby && [ $status = 0 ] || unsure "the standby did not finish the job"
seq 10 | cmp - out || bug "status 0, and the output has $(wc -l <out) of its 10 lines"
holds "the output is whole"
