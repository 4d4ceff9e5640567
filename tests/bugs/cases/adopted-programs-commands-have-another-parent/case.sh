# Class: wrong-answer
# Promise: `adopt`, `as-linux`: an adopted program keeps its pid, also for the commands that it starts.
# Happens: An adopted program runs a command that prints $PPID. That is not the program's own pid.
# Cause: The command's real parent is the launcher.
# Control: No adoption.
build job; mv "$dir/job" "$dir/program"; mkdir later
"$dir/program" "$dir/go" >"$dir/out" & pid=$!
within 20 grep -q ready "$dir/out" || unsure "it did not start"
if [ -z "${CONTROL:-}" ]; then
  "$ts" adopt $pid -n 2 --job-dir "$dir/job" 2>"$dir/err" &
  within 30 grep -q 'adopted process' "$dir/err" || unsure "it was not adopted: $(cat "$dir/err")"
fi
touch "$dir/go"; ends 60 $pid || bug "it does not end: $(xargs <"$dir/out")"
[ "$status $(xargs <"$dir/out")" = "0 ready $pid $PWD/later signalled" ] || bug "status $status with $(xargs <"$dir/out") in process $pid"
[ -z "${CONTROL:-}" ] || within 20 test -e later/gone
[ "$(cat later/note)" = noted ] && [ -e later/gone ] || bug "it has left: $(ls later)"
holds "its commands find it by its pid"
