# Class: lost data
# Promise: docs/failures.md: "A failure costs time, and never the right answer."
# Shows: `pipeline.sh >log`, where a job and another step both write to the log. A worker is killed, and the other step's line is gone, with status 0 and no warning.
#   The same happens to a file that the job has not written, if a child has run since the checkpoint, or if a new launcher cannot trust the undo directory.
# Seen: 3 of 3. Control: with `>>`, the line is kept in tessellate-set-aside-*.
# Limit: 90
build halves
{
  "$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/halves" go 5 2>"$dir/err" & launcher=$!
  within 30 grep -q half "$dir/err" || unsure "the program did not start" >&2
  echo "another step's message"
  kill -9 "$(worker 1)" && within 30 grep -q 'lost node' "$dir/err" || unsure "no worker was lost" >&2
  touch go
  ends 30 $launcher && [ $status = 0 ] || unsure "it did not finish" >&2
} >log
grep -rq "step's message" . || bug "status 0, and the other step's line is gone"

# The launcher's own messages are no reason to set anything aside.
mkdir alone; cd alone; rm -r "$dir/job"
"$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/halves" go 5 >log 2>&1 & launcher=$!
within 30 grep -q half log && checkpoint || unsure "no checkpoint"
kill -9 "$(worker 1)" && within 30 eval '[ "$(status "s[\"recoveries\"]")" = 1 ]' || unsure "no worker was lost"
touch go
ends 30 $launcher && [ $status = 0 ] || unsure "it did not finish"
[ "$(echo *)" = "go log" ] || bug "a job that had its output to itself left: $(echo *)"
holds "the line is still there"
