# Class: wrong-answer
# Promise: `as-linux`: a command whose pipe is closed unread dies of SIGPIPE.
# Happens: The program reads one byte from each of several commands. A checkpoint lets them finish. `pclose` then gives 0, before and after a resume.
# Cause: The status that was kept is that of the whole run.
# Control: No checkpoint and no stop.
build job; mv "$dir/job" "$dir/program"
commands=("seq 200000" "exec seq 200000" "seq 200000 | cut -c1-9 2>/dev/null" "seq 9" "seq '200000' | sort" "exec seq 200000")
"$dir/program" / / "${commands[@]}" >"$dir/native" && rm ready closed || unsure "it fails natively"
"$ts" run -n 2 --job-dir "$dir/job" -- "$dir/program" "$dir/go" "$dir/end" "${commands[@]}" >>out & job=$!
within 60 test -e ready || unsure "it did not start"
[ -n "${CONTROL:-}" ] || checkpoint || unsure "no checkpoint"
touch "$dir/go"
within 60 test -e closed || unsure "it did not go on"
if [ -z "${CONTROL:-}" ]; then
  kill $job; ends 60 $job && [ $status = 143 ] || unsure "it did not stop"
  "$ts" resume "$dir/job" >>out & job=$!
fi
touch "$dir/end"
ends 60 $job || unsure "it did not end"
[ $status = 0 ] && cmp out "$dir/native" || bug "status $status with $(xargs <out), and natively $(xargs <"$dir/native")"
[ -z "${CONTROL:-}" ] || holds "each status is Linux's"

# This one's cannot be known.
rm ready closed
"$ts" run -n 2 --job-dir "$dir/job" -- "$dir/program" "$dir/again" / "seq 200000 || exit 3" >out 2>"$dir/err" & job=$!
within 60 test -e ready && checkpoint || unsure "no checkpoint"
touch "$dir/again"
ends 60 $job || unsure "it did not end"
[ $status = 125 ] && grep -q SIGPIPE "$dir/err" || [ "$status $(cat out)" = "0 768" ] || bug "status $status with $(cat out)"
holds "each status is Linux's, or the job halts"
