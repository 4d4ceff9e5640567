# Class: lost-job
# Promise: `all-as-it-was`: no output that others have taken may be lacking, and `resume` goes on.
# Shows: A collector moves a finished chunk elsewhere, and the job is stopped. The same command is refused, and names the chunk. `resume` writes only the rest.
needs /usr/bin/python3
mkdir "$dir/tools" "$dir/shipped" chunks
cat >"$dir/tools/p.py" <<'END'
import os, sys, time
with open("chunks/0", "w") as it: it.write("x")
os.write(2, b"waiting\n")
while not os.path.exists(sys.argv[1]): time.sleep(.02)
with open("chunks/1", "w") as it: it.write("y")
END
run() { "$ts" run -n 2 --job-dir "$dir/job" --checkpoint-every 1000h -- /usr/bin/python3 "$dir/tools/p.py" "$dir/go" 2>"$dir/err" & job=$!; }
run; within 60 grep -q waiting "$dir/err" || unsure "it did not start"
mv chunks/0 "$dir/shipped"
sleep 2 # So that it is well before the signal.
kill $job; ends 40 $job && [ $status = 143 ] || unsure "it did not stop"
touch "$dir/go"; run; ends 60 $job || unsure "it did not end"
[ $status = 125 ] && grep 'took .*chunks/0' "$dir/err" | grep -q 'tessellate resume' || bug "status $status without the chunk: $(tail -n 1 "$dir/err")"
"$ts" resume "$dir/job" || bug "resume gave $?"
[ "$(ls chunks) $(cat "$dir/shipped/0" chunks/1)" = "1 xy" ] || bug "resume left $(grep -r . chunks | xargs)"
holds "it was refused, and resume went on"
