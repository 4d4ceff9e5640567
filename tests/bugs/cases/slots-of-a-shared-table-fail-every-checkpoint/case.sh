# Class: lost-job
# Needs: plain use
# Promise: `keeps-saving`: a job on two machines keeps committing checkpoints.
# Happens: Tasks write their own slots of one table of 50 MB, which needs no lock. The job has written its slot, and closed the file. While another task
#   writes on, every checkpoint fails. A stop then saves nothing, and resume halts since both have changed the file (tried).
# Cause: crates/rollback/src/file/saving.rs:176 does without a torn file only if the job locks or maps it. Read; the outcome fits it.
# Fix: Do without any common file that is torn, or save only the blocks that the job wrote.
# Control: The other task.
# Found by: a model that tested files shared with other processes, and wrote none of that code
# Repeats: 4 of 4 runs; the control holds in 2 of 2
needs python3
. "$here/turns.sh"
yes | head -c 50M >table
begin 'edit table first' 'meet one'
at one
[ -n "${CONTROL:-}" ] || { python3 -c '
import itertools, os, time
table = os.open("table", os.O_WRONLY); open("../began", "w")
for slot in itertools.count(1): os.pwrite(table, b"other\n", 8 * slot); time.sleep(.005)' & within 20 test -e ../began; }
for _ in {1..10}; do checkpoint && holds "a checkpoint was committed"; done
grep -q 'wrote to it meanwhile' "$dir/err" || unsure "they failed for another reason"
bug "none of ten checkpoints was committed"
