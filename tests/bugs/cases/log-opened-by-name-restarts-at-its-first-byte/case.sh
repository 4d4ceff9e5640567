# Class: lost-data
# Needs: an ordinary fault
# Promise: `right-answer`, `confirmed-kept`: descriptors return to the checkpoint, and what was written before it is never undone.
# Happens: `tool --metrics /dev/stderr 2>log`, or `tool --log log 2>log`: the program opens that name, and writes rows there. Natively the log has every row.
#   Here a node is lost after a checkpoint. The program's next rows go to offset 0, over those from before the checkpoint. The status is 0.
# Cause: origin/src/files/saved/capture.rs:139 `passed` saves every description of that inode as the inherited one, and rebuild.rs:174 gives that back, with its
#   offset and flags. So one that was opened to append or to read goes wrong too. Only read. 10ef0cda has it too.
# Fix: Restore the offset of each description of that file, but for the inherited one.
# Control: No node is lost.
# Repeats: 3 of 3 runs; the control 0 of 3.
needs /usr/bin/python3
mkdir "$dir/tools"
cat >"$dir/tools/p.py" <<'END'
import os, sys, time
with open("/dev/stderr", "w") as report:
    for i in range(200):
        while i == 100 and not os.path.exists(sys.argv[1]): time.sleep(.02)
        print("row", i, file=report, flush=True)
END
"$ts" run -n 3 --job-dir "$dir/job" --checkpoint-every 1000h -- /usr/bin/python3 "$dir/tools/p.py" "$dir/go" 2>log & job=$!
within 60 grep -q "row 99" log && within 30 checkpoint || unsure "no checkpoint"
[ -n "${CONTROL:-}" ] || { kill -9 "$(worker 1)"; within 30 grep -q "lost node" log; } || unsure "no node was lost"
touch "$dir/go"; ends 60 $job && [ $status = 0 ] || unsure "it did not finish"
rows=$(grep -ao 'row [0-9]*$' log | sort -u | wc -l)
[ "$rows" = 200 ] || bug "status 0 with $rows of 200 rows"
holds "every row is there"
