# Class: wrong-answer
# Needs: a rare fault or timing
# Limit: 300
# Promise: `workflow`: outputs that an engine deletes at a stop come back, or the stop takes no checkpoint.
# Happens: Under `make`, a tool opens its SQLite target for each row. The group gets SIGTERM, and `make` deletes the target. The next `make` goes on from the stop's
#   checkpoint, and gives 0 with only the later rows, and no warning. It is a race, so the case tries up to 60 stops. A retry that fails is
#   `stop-saves-a-program-that-saw-its-target-gone`, and does not count here.
#   So it was for a tool that only opens, appends and closes: of 28 stops, 3 lost rows and 1 left an empty target. A mapped target was missing, with status 0, in 1 of 28.
# Cause: Not found. A deletion just before the signal holds, whether or not the tool remakes the file, and so does one 10 to 100 ms after it. So it may fall within
#   the tool's `open`, or within rollback/src/tracker/cut.rs between `take_deleted_targets` and `refresh_names`.
# Fix: Before a stop commits, check that each target's descriptor still has a link or is in the image.
# Control: `.PRECIOUS`, and the target is deleted once the job has stopped. It tries 20 stops.
# Repeats: 4 of 4 runs, at stops 2, 7, 11 and 33; the control 0 of 3.
needs /usr/bin/python3 make sqlite3
mkdir "$dir/tools"
cat >"$dir/tools/p.py" <<'END'
import os, sqlite3, time
for row in range(12):
    if row == 4: os.write(2, b"waiting\n")
    time.sleep(.02)
    db = sqlite3.connect("result"); db.execute("create table if not exists t(a)")
    db.execute("insert into t values(?)", (row,)); db.commit(); db.close()
END
printf 'result:\n\t%s\n' "$ts run -n 3 --job-dir $dir/job --checkpoint-every 1000h -- /usr/bin/python3 $dir/tools/p.py result" >Makefile
stops=60; [ -z "${CONTROL:-}" ] || { echo .PRECIOUS: result >>Makefile; stops=20; }
set -m
for ((stop = 1; stop <= stops; stop++)); do
  [ ! -e "$dir/job" ] || "$ts" remove "$dir/job"; rm -f result* "$dir/err"
  make -s 2>"$dir/err" & group=$!
  until grep -qs waiting "$dir/err"; do kill -0 $group || unsure "it did not start"; sleep .01; done
  sleep .0$((RANDOM % 90 + 10)); kill -- -$group || continue
  wait $group; within 40 eval '! kill -0 -- -$group' || unsure "it did not stop"
  [ -z "${CONTROL:-}" ] || rm -f result
  make -s 2>"$dir/err2" && grep -q "going on from" "$dir/err2" || continue
  rows=$(sqlite3 result 'select count(*) from t'); tried=1
  [ "$rows" = 12 ] || bug "stop $stop: status 0 with $rows of 12 rows"
done
[ -n "${tried:-}" ] || unsure "no stop was gone on from"
holds "no row is lost"
