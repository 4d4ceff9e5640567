# Class: wrong-answer
# Needs: plain use
# Promise: `adopt`: it goes on as any job, and its output goes on into the same files
# Happens: a program opens its result by freopen(stdout), as `minimap2 -o` does. It is adopted and stopped. `resume >>resume.log` should finish
#   that file. It gives 0 and leaves the result cut at the checkpoint; the whole is in the log.
# Cause: adopt/src/descriptors.rs:102 takes descriptors 0 to 2 for given, so `resume` moves the output to its own empty file. Only read.
# Fix: an adopted job's output file stays where it is, as for a standby, or `resume` halts and names it. Look at standard error too.
# Control: the job is started by `run`, and not adopted.
# Repeats: 3 of 3 runs; the control 0 of 3
build program
if [ -z "${CONTROL:-}" ]; then
  "$dir/program" "$dir/go" 2>"$dir/said" & pid=$!
  within 20 grep -q ready "$dir/said" || unsure "it did not start"
  "$ts" adopt $pid -n 3 --job-dir "$dir/job" 2>"$dir/err" & launcher=$!
  within 30 grep -qE "adopted process|cannot adopt.*descriptor" "$dir/err" || unsure "it was not adopted: $(cat "$dir/err")"
  grep -q "adopted process" "$dir/err" || holds "the adoption is refused"
else
  "$ts" run -n 3 --job-dir "$dir/job" -- "$dir/program" "$dir/go" >/dev/null 2>"$dir/err" & pid=$! launcher=$!
  within 30 grep -q ready "$dir/err" || unsure "it did not start"
fi
kill -TERM $launcher
ends 40 $launcher && [ $status = 143 ] || unsure "it did not stop"
touch "$dir/go"
"$ts" resume "$dir/job" >>resume.log; status=$?
[ $status = 125 ] && [ ! -s resume.log ] && { "$ts" resume "$dir/job" >>out; status=$?; }
[ $status = 0 ] || unsure "resume gave $status"
[ "$(cat out)" = "first second" ] && holds "the output is whole"
bug "status 0, and the output is only '$(cat out)'; resume's log has '$(cat resume.log)'"
