# Class: lost-data
# Needs: plain use
# Promise: `adopt`: its output goes on. `files`, `drain-join`: nothing is lost
# Happens: a program has given its open output its name by link and unlink, and is then adopted. After a drain, a recovery or a resume, the rest
#   should reach that file. It goes to a copy without a name. The status is 0, with no warning.
# Cause: origin/src/files/saved/capture.rs, adopt_if_orphan, takes a file for deleted if the name that it was opened by has gone, though it has
#   a link. Under `run` the tracker has seen the other name. Only read.
# Fix: never copy a file with st_nlink > 0 in silence: find its name, or refuse the adoption. O_TMPFILE with linkat looks the same.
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
"$ts" drain "$dir/job" 2 || unsure "the drain failed"
touch "$dir/go"
ends 40 $pid && [ $status = 0 ] || unsure "it did not finish: $(cat "$dir/err")"
[ "$(cat out)" = "first second" ] && holds "the output is whole"
bug "status 0, and the output is only: $(cat out)"
