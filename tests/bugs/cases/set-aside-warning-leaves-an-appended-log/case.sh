# Class: lost data
# Promise: docs/files-and-failures.md: "what it loses is kept as `tessellate-set-aside-*`, with a warning"
# Shows: `pipeline.sh >>log 2>&1`. A rollback moves another step's line out of the log, and with it the warning that says where it is.
# Limit: 90
here=$here/../rollback-cuts-others-lines-in-shared-output build halves
exec 5>>log
"$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/halves" go 5 >&5 2>&5 5>&- & launcher=$!
within 30 grep -q half log || unsure "the program did not start"
echo "another step's message" >&5
kill -9 "$(worker 1)" && within 30 eval '[ "$(status "s[\"recoveries\"]")" = 1 ]' || unsure "no worker was lost"
touch go
ends 30 $launcher && [ $status = 0 ] || unsure "it did not finish"
grep -qs "step's message" log $(sed -n 's/.*is kept in //p' log) && holds "the log has the line, or says where it is"
bug "the line has left the log, and nothing says so"
