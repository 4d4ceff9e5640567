# Class: broken-promise
# Needs: plain use
# Promise: `adopt`, `as-linux`: the program gives its native answer and status
# Happens: a program is adopted, with no --job-dir, while it works in a scratch directory of its own. It lists that as empty, but its rmdir
#   fails with ENOTEMPTY, and so the program fails.
# Cause: tessellate/src/run.rs, adopt, puts .tessellate in the program's present directory. A `rm -r` by a command would delete the job. Only read.
# Fix: keep the job in the directory of the `adopt` command, or move it up as set-aside files are.
# Control: the job is started by `run`, and not adopted.
# Repeats: 3 of 3 runs; the control 0 of 3
build program
if [ -z "${CONTROL:-}" ]; then
  "$dir/program" "$dir/go" 2>"$dir/said" & pid=$!
  within 20 grep -q ready "$dir/said" || unsure "it did not start"
  "$ts" adopt $pid -n 3 2>"$dir/err" & launcher=$!
  within 30 grep -qE "adopted process|cannot adopt.*job-dir" "$dir/err" || unsure "it was not adopted: $(cat "$dir/err")"
  grep -q "adopted process" "$dir/err" || holds "the adoption is refused"
else
  "$ts" run -n 3 --job-dir "$dir/job" -- "$dir/program" "$dir/go" >/dev/null 2>"$dir/err" & pid=$! launcher=$!
  within 30 grep -q ready "$dir/err" || unsure "it did not start"
fi
touch "$dir/go"
ends 40 $pid || unsure "it did not end"
[ $status != 1 ] || bug "the program fails: $(tail -n 1 "$dir/said")"
[ $status = 0 ] || unsure "status $status: $(cat "$dir/err")"
[ -z "${CONTROL:-}" ] || holds "it finished"
ends 40 $launcher && [ -z "$(ls -A)" ] || bug "it has left $(ls -A)"

# After a stop, the job is still found in the program's directory.
rm "$dir/go" "$dir/said" "$dir/err"
"$dir/program" "$dir/go" >/dev/null 2>"$dir/said" & pid=$!
within 20 grep -q ready "$dir/said" || unsure "it did not start"
"$ts" adopt $pid -n 3 2>"$dir/err" & launcher=$!
within 30 grep -q "adopted process" "$dir/err" && kill $launcher && ends 40 $launcher || unsure "no stop: $(cat "$dir/err")"
touch "$dir/go"
timeout 60 "$ts" resume scratch/.tessellate/program-* >/dev/null 2>>"$dir/said" && [ ! -e scratch ] || bug "after a stop: $(tail -n 1 "$dir/said")"
holds "it finished"
