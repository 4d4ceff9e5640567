# Class: broken-promise
# Needs: plain use
# Promise: keeps-saving: a job on two machines keeps committing checkpoints. stop: no work is lost.
# Happens: a job inserts one row into a shared SQLite database of 2 MB, closes it, and never touches it again. A checkpoint is committed. Another program then inserts rows steadily. From then on
#   every checkpoint fails: "another process wrote to it meanwhile". A larger file takes longer to save, so needs fewer writes.
# Cause: a file that the job has ever written is read whole again whenever others change it, and their write during that fails the checkpoint (crates/rollback/src/file/watch.rs:124,
#   saving.rs:148). Confirmed by the message.
# Fix: a recovery leaves such a file alone, so does not need the copy. Commit the checkpoint with that copy marked as torn, and halt only a restore that would use it.
# Control: the other program.
# Found by: a model that tested these fixes and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 2 of 2. A regression: release 0.2.0 holds in 3 of 3
needs /usr/bin/python3
/usr/bin/python3 -c 'import sqlite3
db = sqlite3.connect("../db", isolation_level=None)
db.execute("create table runs(x)")
db.execute("insert into runs values(randomblob(2000000))")' || unsure "needs sqlite3 in Python"
"$ts" run --nodes 3 --job-dir "$dir/job" --checkpoint-every 1000h -- /usr/bin/python3 -c 'import sqlite3, os, sys, time
db = sqlite3.connect("../db", isolation_level=None)
db.execute("insert into runs values(1)")
db.close()
print("working", file=sys.stderr)
while not os.path.exists("../go"): heap = os.urandom(1000) * 20000; time.sleep(.2)' 2>"$dir/err" & job=$!
within 60 grep -q working "$dir/err" && checkpoint || unsure "no first checkpoint"
if [ -z "${CONTROL:-}" ]; then
  /usr/bin/python3 -c 'import sqlite3, os, time
db = sqlite3.connect("../db", isolation_level=None)
db.execute("pragma synchronous=off")
while not os.path.exists("../go"): db.execute("insert into runs values(2)"); time.sleep(.005)' &
  sleep 1
fi
failed=0
for _ in 1 2 3 4 5 6; do timeout 15 "$ts" checkpoint "$dir/job" || failed=$((failed + 1)); sleep .3; done
touch ../go; ends 20 $job; cat "$dir/err"
[ $failed -lt 3 ] || bug "$failed of 6 checkpoints failed: $(grep -m 1 meanwhile "$dir/err")"
holds "$failed of 6 checkpoints failed"
