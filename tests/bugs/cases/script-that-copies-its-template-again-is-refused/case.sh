# Class: lost-job
# Needs: an ordinary fault
# Promise: `same-command`, `held-to`: an input that the job has rewritten refuses the same command only if it "has neither its first bytes nor those that the job left".
# Happens: REGRESSION. The script is `cp template work; tessellate run -- tool`, and the tool edits `work` in place. After a stop the script runs again. At
#   10ef0cda it went on and gave the native answer. Now it is refused each time: "another process has changed it". The first remedy that the message names,
#   `resume --keep-new-files`, goes on with the bare template, without the job's earlier edits. So it is for `cp t.db work.db` and SQLite.
# Cause: rollback/src/restore/others.rs `judge_unwritten` (the last `ensure`) and `judge_written` take the script's copy for another's commit. Only read.
# Fix: If `follows_script()`, and the file has the bytes that the job first found, let it go back.
# Control: The script copies only if there is no such file.
# Repeats: 3 of 3 runs; the control 0 of 3. 10ef0cda holds.
needs /usr/bin/python3
seq 100000 >template; mkdir "$dir/tools"
cat >"$dir/tools/p.py" <<'END'
import os, sys, time
f = open("work", "r+b", 0)
f.write(b"first")
os.write(2, b"waiting\n")
while not os.path.exists(sys.argv[1]): time.sleep(.02)
f.seek(1000); f.write(b"second")
END
cp template work; /usr/bin/python3 "$dir/tools/p.py" / && mv work "$dir/native" || unsure "it fails natively"
script() {
  [[ -n ${CONTROL:-} && -e work ]] || cp template work
  exec "$ts" run -n 2 --job-dir "$dir/job" --checkpoint-every 1000h -- /usr/bin/python3 "$dir/tools/p.py" "$dir/go"
}
script 2>"$dir/err" & job=$!
within 60 grep -q waiting "$dir/err" || unsure "it did not start"
kill $job; ends 40 $job && [ $status = 143 ] || unsure "it did not stop"
touch "$dir/go"; script 2>"$dir/err2" & job=$!
ends 60 $job || unsure "it did not end"
[ $status = 0 ] || bug "status $status: $(tail -n 1 "$dir/err2")"
cmp -s work "$dir/native" || bug "another answer"
holds "the native answer"
