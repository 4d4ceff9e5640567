# Class: lost-job
# Needs: an ordinary fault
# Promise: `resume`, `same-command`, `finishes`: the job goes on after its launcher is lost.
# Happens: The job keeps writing in place to a database that it has locked. Since its checkpoint it has made and removed one temporary file. Its launcher is
#   killed in the midst of a write. No other process touches any file, so `resume` should go on, and did before 8f31c0c5. It halts: "to go back would undo what
#   another process has written to db". First seen with Python's sqlite3, and a kill at a random time.
# Cause: A write that is under way leaves Imprint::Unknown. crates/rollback/src/restore/others.rs:357 (`is_in_doubt`) then gives IsSpared, which notes
#   OthersWrote before `check_turns`. turns.rs:245 takes that doubt for a fact. Read; the control fits it.
# Fix: Make it IsDoubted, which is noted only after `check_turns`.
# Control: The temporary file.
# Found by: a model that tried to break these fixes, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 2 of 2
. "$here/turns.sh"
build writer; mv "$dir/writer" "$dir/turns"
head -c 8M /dev/zero >db
begin "${CONTROL:+no-}scratch"
save_at one; pass one
is_there() { gone $job || has_said two; }
for _ in 1 2 3 4 5 6 7 8 9 10 11 12; do
  within 30 is_there || unsure "the program does not run"
  ! gone $job || break
  sleep .3; kill_launcher; resume; sleep .2
done
pass two
ends 40 $job || unsure "the job did not end"
[ $status = 0 ] && holds "the job went on each time"
bug "status $status: $(tail -n 1 "$dir/err")"
