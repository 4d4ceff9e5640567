# Class: wrong-answer
# Needs: plain use
# Promise: `piped-input`: a new launcher skips what was read, and goes on only if those bytes have the same hash. `adopt`: it goes on as any job
# Happens: `seq 100000 | sum` is adopted while it works on its first batch, and is stopped before it reads again.
#   `seq 100000 | tessellate resume` should skip the first batch, or halt. It feeds the stream from its first byte, and ends with 0 and a wrong sum.
# Cause: streams/src/again.rs:109 counts input from the adoption, so none seems to have been read, and there is no hash to differ.
#   Only output knows of `was_adopted` (held.rs, bytes_before_job). Only read.
# Fix: a new launcher of an adopted job takes no input stream unless the user says where the adoption came. The same goes for `<(...)` and
#   named pipes, and for a stream whose bytes since the adoption happen to equal its first ones.
# Control: the job is started by `run`, and not adopted.
# Repeats: 4 of 4 runs; the control 0 of 4
build sum
if [ -z "${CONTROL:-}" ]; then
  seq 100000 | "$dir/sum" "$dir/go" 2>"$dir/said" & pid=$!
  within 20 grep -q ready "$dir/said" || unsure "it did not start"
  "$ts" adopt $pid -n 2 --job-dir "$dir/job" 2>"$dir/err" & launcher=$!
  within 30 grep -q 'adopted process' "$dir/err" || unsure "it was not adopted: $(cat "$dir/err")"
else
  seq 100000 | "$ts" run -n 2 --job-dir "$dir/job" -- "$dir/sum" "$dir/go" 2>"$dir/err" & launcher=$!
  within 30 grep -q ready "$dir/err" || unsure "it did not start"
fi
kill -TERM $launcher
within 40 gone $launcher || unsure "it did not stop"
cat "$dir/err"
touch "$dir/go"
seq 100000 | "$ts" resume "$dir/job"; status=$?
[ $status = 125 ] && holds "resume halts"
[ $status = 0 ] || unsure "resume gave $status"
[ "$(cat out)" = "100000 5000050000" ] && holds "each number was read once"
bug "status 0, with the count and sum $(cat out) in place of 100000 5000050000"
