# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `same-command`: it "asks for the answer to things as they are now", or is refused.
# Happens: The script is `wc -l <sample >report; tessellate run -- tool report`, and the tool appends to that name. After a stop the sample is corrected, and the
#   script runs again. Its first step writes the new count. The job puts the old count back, and gives 0. A warning says only that "others may have appended".
#   With `tool >>report` the new front stays, or the command is refused.
# Cause: rollback/src/restore/others.rs `refuse_reviving_lines` excuses `follows_script()`, and the front of a file that was opened by name is the checkpoint's. Only read.
# Fix: Treat it as a given output: keep a front that the script has written anew if it has its old length, and otherwise refuse.
# Control: The sample stays as it was.
# Repeats: 3 of 3 runs; the control 0 of 3. 10ef0cda has it too.
needs /usr/bin/python3
seq 100 >sample; mkdir "$dir/tools"
cat >"$dir/tools/p.py" <<'END'
import os, sys, time
with open("report", "a") as report:
    print("first", file=report, flush=True)
    os.write(2, b"waiting\n")
    while not os.path.exists(sys.argv[1]): time.sleep(.02)
    print("second", file=report)
END
script() {
  wc -l <sample >report
  exec "$ts" run -n 2 --job-dir "$dir/job" --checkpoint-every 1000h -- /usr/bin/python3 "$dir/tools/p.py" "$dir/go"
}
script 2>"$dir/err" & job=$!
within 60 grep -q waiting "$dir/err" || unsure "it did not start"
kill $job; ends 40 $job && [ $status = 143 ] || unsure "it did not stop"
[ -n "${CONTROL:-}" ] || seq 200 >sample
touch "$dir/go"; script 2>"$dir/err2" & job=$!
ends 60 $job || unsure "it did not end"
if [ -z "${CONTROL:-}" ]; then
  [ "$status $(cat report)" = "125 200" ] && grep -q 'report in front' "$dir/err2" || bug "status $status with $(xargs <report)"
  seq 100 >sample; script 2>"$dir/err2" & job=$!
  ends 60 $job && grep -q 'going on' "$dir/err2" || bug "it did not go on with the first sample"
fi
native="$(wc -l <sample) first second"
[ "$status $(xargs <report)" = "0 $native" ] || bug "status $status with $(xargs <report), and natively $native"
holds "the native answer"
