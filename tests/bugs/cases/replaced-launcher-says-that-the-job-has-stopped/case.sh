# Class: broken promise
# Promise: docs/failures.md: "A launcher that wakes after that halts, and changes nothing."
# Shows: a launcher is paused during a recovery, and another takes its job over. It is sent SIGTERM, and wakes. It should halt with status 125. It exits 143 and says
#   that the job has stopped, and how to resume or discard it, while the job runs. A workflow engine tries again after that status.
# Seen: 3 of 3 at 659e4096.
# Limit: 120
needs python3
build halves
start_daemons 3
"$ts" run --hosts "$hosts" --key "$dir/key" --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/halves" out "$dir/gate" 2> >(tee "$dir/err") & first=$!
within 20 grep -q first out && checkpoint || unsure "the job did not start"
# The roll call waits for the paused node, which keeps the launcher between epochs.
victim=$(worker 0)
kill -STOP "${daemons[2]}"; kill -KILL "$victim"
within 20 eval '[ "$(status "s[\"state\"]")" = recovering ]' || unsure "no recovery began"
kill -STOP $first; kill -CONT "${daemons[2]}"
"$ts" resume "$dir/job" --key "$dir/key" & second=$!
within 60 grep -q "\"state\":\"running\".*\"launcher_pid\":$second," "$dir/job/status.json" || unsure "the job was not taken over"

kill -TERM $first; kill -CONT $first
ends 30 $first || bug "the first launcher did not end"
[ "$status" = 125 ] || bug "it gave status $status: $(tail -n 1 "$dir/err")"
touch "$dir/gate"
ends 30 $second && [ "$status $(xargs <out)" = "0 first half second half" ] || bug "the job did not finish rightly"
holds "the first launcher halted, and the job finished"
