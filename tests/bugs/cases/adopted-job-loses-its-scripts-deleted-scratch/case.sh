# Class: broken-promise
# Needs: an ordinary fault
# Promise: `files`: deleted open files return to the checkpoint. `adopt`: an adopted program goes on as any job.
# Happens: REGRESSION. A script makes a scratch file by `exec 3<>x; rm x`. Its program is adopted and stopped. The `resume` that is advised worked before.
#   Now it halts: "descriptor 3 must be a file, as it was before". With `3<>NEW` it goes on rightly.
# Cause: adopt/src/descriptors.rs:78, `shares_offset`, makes it a given file, though it has no name by which a later launcher could open it. Only read.
# Fix: Make a given file that has no name again from the checkpoint, if the new launcher is not given one.
# Control: The file is not removed.
# Repeats: 3 of 3 runs; the control 0 of 3. The build before these fixes holds.
needs /usr/bin/python3; mkdir "$dir/tools"
printf '%s\n' 'import os, time' 'os.write(3, b"abc")' 'with open("pid", "w") as it: it.write(str(os.getpid()))' 'while not os.path.exists("go"): time.sleep(.02)' 'print(os.pread(3, 9, 0).decode())' >"$dir/tools/p.py"
(exec 3<>x; [ -n "${CONTROL:-}" ] || rm x; /usr/bin/python3 "$dir/tools/p.py" >out; :) & script=$!
within 20 test -s pid || unsure "it did not start"
"$ts" adopt "$(cat pid)" -n 2 --job-dir "$dir/job" 2>"$dir/err" & job=$!
within 30 grep -q 'adopted process' "$dir/err" && checkpoint && kill $job && ends 30 $job && ends 30 $script || unsure "no stop: $(cat "$dir/err")"
touch go; timeout 40 "$ts" resume "$dir/job" >>out 2>"$dir/err"; status=$?
[ "$status $(cat out)" = "0 abc" ] || bug "status $status: $(tail -n 1 "$dir/err")"
holds "it went on"
