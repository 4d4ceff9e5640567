# Class: lost data
# Promise: docs/files-and-failures.md: "the end that it loses is set aside, as with `>>`"
# Shows: `pipeline.sh >log 2>&1`. A rollback moves another step's line out of the log, and says so there. A second one, with no checkpoint between, cuts that warning off.
# Limit: 150
here=$here/../rollback-cuts-others-lines-in-shared-output build halves
exec 5>log
"$ts" run --nodes 3 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/halves" go 5 >&5 2>&5 5>&- & launcher=$!
within 30 grep -q half log || unsure "the program did not start"
echo "another step's message" >&5
for count in 1 2; do
  kill -9 "$(worker 1)" && within 30 eval '[ "$(status "s[\"recoveries\"]")" = $count ]' || unsure "no worker was lost"
  within 30 grep -q half log || unsure "the program did not start again"
done
touch go
ends 30 $launcher && [ $status = 0 ] || unsure "it did not finish"
grep -qs "step's message" log $(sed -n 's/.*is kept in //p' log) && holds "the log has the line, or says where it is"
bug "the line has left the log, and nothing says so"
