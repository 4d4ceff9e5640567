# Class: lost-job
# Needs: plain use
# Promise: `keeps-saving`: a job on two machines keeps committing checkpoints.
# Happens: The job puts results in an outbox. A shipper, which is a little behind, takes the oldest away every 20 ms. Every checkpoint fails with 'another
#   process has removed it'. So a failure costs all the work, and all results are shipped again.
# Cause: crates/rollback/src/file/saving.rs:192 reaches each file by its name, long after the cut, and fails the whole checkpoint if one has gone. Read; the
#   outcome fits it.
# Fix: Leave out a closed file that has gone, as if it had gone just before the cut.
# Control: The shipper, during the checkpoints.
# Found by: a model that tested files shared with other processes, and wrote none of that code
# Repeats: 3 of 3 runs; the control holds in 2 of 2
. "$here/shipper.sh"
[ -z "${CONTROL:-}" ] || kill $!
for _ in {1..10}; do checkpoint && holds "a checkpoint was committed"; sleep .3; done
grep -q 'has removed it' "$dir/err" || unsure "they failed for another reason"
bug "none of ten checkpoints was committed"
