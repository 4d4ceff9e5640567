# Class: lost job
# Promise: as on Linux, where a running script may be edited
# Shows: an interpreter has mapped its script. After a recovery, a line is added to that, and the job halts as if its program had been overwritten.
# Limit: 120
build job && mv "$dir/job" "$dir/interpreter"
echo "#!$dir/interpreter" >"$dir/script"
chmod +x "$dir/script"
"$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/script" >"$dir/out" 2>"$dir/err" &
job=$!
within 60 test -e begun || unsure "it did not begin"
checkpoint || unsure "no checkpoint"
kill -9 "$(worker 0)"
within 60 grep -q "going on" "$dir/err" && within 30 checkpoint || unsure "it did not recover"
echo more >>"$dir/script"
checkpoint
touch go
ends 60 $job || bug "it hangs"
[ "$status:$(cat "$dir/out")" = "0:#" ] && holds "it went on"
bug "status $status: $(tail -1 "$dir/err")"
