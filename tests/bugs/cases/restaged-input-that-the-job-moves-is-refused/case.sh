# Class: lost-job
# Needs: an ordinary fault
# Promise: `same-command`, `changed-input`: inputs are judged by their bytes. One that the job has removed may have its first bytes again.
# Happens: REGRESSION. The script stages `in`, or a directory, and the tool moves that to its work place. After a stop the script stages the same bytes again.
#   10ef0cda went on and gave the native answer. Now it is refused each time: "in has been added since the job looked".
# Cause: identity/src/check.rs `add_changes_to_names` judges by bytes only what is in `used_up`, which lacks directories and files not yet read. Only read.
# Fix: Compare what is staged with what the job moved, and remove it again if it is the same.
# Control: The script stages only once.
# Repeats: 3 of 3 runs; the control 0 of 3. 10ef0cda holds.
needs /usr/bin/python3
mkdir "$dir/tools"
cat >"$dir/tools/p.py" <<'END'
import os, sys, time
os.rename("in", "work")
os.write(2, b"waiting\n")
while not os.path.exists(sys.argv[1]): time.sleep(.02)
print(sum(map(int, open("work"))))
END
script() {
  [[ -n ${CONTROL:-} && -e work ]] || seq 1000 >in
  exec "$ts" run -n 2 --job-dir "$dir/job" --checkpoint-every 1000h -- /usr/bin/python3 "$dir/tools/p.py" "$dir/go" >"$dir/out"
}
script 2>"$dir/err" & job=$!
within 60 grep -q waiting "$dir/err" || unsure "it did not start"
kill $job; ends 40 $job && [ $status = 143 ] || unsure "it did not stop"
touch "$dir/go"; script 2>"$dir/err2" & job=$!
ends 60 $job || unsure "it did not end"
[ "$status $(cat "$dir/out")" = "0 500500" ] || bug "status $status: $(tail -n 1 "$dir/err2")"
holds "the native answer"
