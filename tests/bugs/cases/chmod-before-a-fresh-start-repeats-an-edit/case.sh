# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `same-command`, `together`: with no checkpoint, it starts afresh with its files as the first run found them. `changed-input`: inputs are judged by
#   their bytes, and not by a new time or mode.
# Happens: A program writes its table anew, and its launcher is killed before the first checkpoint. Somebody then changes none of its bytes: `chmod`, `chgrp`, a
#   backup by `cp -al`, or `touch`. The same command keeps the job's version, edits it again, and gives 0. After `touch` of a table that was rewritten in place
#   there is no warning, and the original is gone for good. 0.2.0 gets both right.
# Cause: crates/rollback/src/restore/others.rs, under `begins_anew`. A new time of change makes the file `IsDoubted`, which is noted as `OthersWrote`, so
#   `is_own_file` is false and `leave_names_to_others` leaves it. A new time of modification makes it `IsGivenUp` in `judge_written`. Read, and the control fits.
# Fix: Give up a file only if its bytes are not those that the job left. In doubt go back and set it aside, or refuse.
# Control: CONTROL=1 leaves the table alone.
# Found by: a model that tested backups and upgrades, and wrote none of the code
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
build job; wrong=
for trigger in "chmod g+w" touch; do
  rm -rf "$dir/job.d" "$dir/end" "$dir/err" ./*; echo 1 >table
  command=(run --nodes 2 --job-dir "$dir/job.d" --checkpoint-every 1h -- "$dir/job" "$dir/end")
  [ "$trigger" = touch ] || command+=(backup)
  "$ts" "${command[@]}" >/dev/null 2>"$dir/err" & job=$!
  within 20 grep -q ready "$dir/err" || unsure "the job did not start"
  kill -9 $job; ends 10 $job
  within 5 eval 'touch "$dir/end"; [ "$dir/end" -nt table ]'
  [ -n "${CONTROL:-}" ] || $trigger table
  timeout 50 "$ts" "${command[@]}" >/dev/null; status=$?
  [ $status = 0 ] || [ $status = 125 ] || unsure "it gave $status"
  [ $status = 125 ] || [ "$(cat table)" = 2 ] || wrong+=" $(cat table) after $trigger;"
done
[ -z "$wrong" ] || bug "status 0, and where the table should have 2 it has$wrong"
holds "no edit was made twice"
