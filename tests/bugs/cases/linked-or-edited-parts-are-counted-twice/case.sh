# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `same-command`, `files`: names that the job has removed return to the checkpoint, or the command is refused.
# Happens: As `parts-that-the-script-makes-again-are-counted-twice`, but the script stages its parts by `ln -sf`, as engines do. The job has removed two links. After
#   a stop they are staged again. It counts them twice, and gives 0 with no warning. So it is for plain files that the job empties before it removes them (HOW=emptied).
#   cf150497 has both too.
# Cause: rollback/src/restore/restaged.rs `is_as_staged` knows only files and directories, and identity/src/check.rs accepts the name all the same. Not confirmed.
# Fix: Refuse any name that the job has freed and that is there again, unless the restore removes it. Remove a link that leads where it did.
# Control: The script stages only once.
# Repeats: 3 of 3 runs; the control 0 of 3.
. "$here/turns.sh"
mkdir data parts; for i in 1 2 3; do echo ${i}00 >data/$i; done
for how in ${HOW:-linked emptied}; do
  stage() { if [ $how = linked ]; then ln -sf "$PWD"/data/* parts; else cp data/* parts; fi; }
  use="add 0"; [ $how = linked ] || use="write parts/1 0"
  rm -rf parts/* ../signs/a "$dir/job"; stage
  begin "load parts/1" "$use" "rm parts/1" "meet a" "-load parts/1" "load parts/2" "load parts/3" print
  at a; stop
  [ -n "${CONTROL:-}" ] || stage
  pass a; run; ends 40 $job || unsure "it did not end"
  [[ $status = 125 || "$status $(cat "$dir/out")" = "0 600" ]] || bug "$how: status $status with $(cat "$dir/out"), and natively 600"
done
holds "the native answer, or a refusal"
