# Class: lost-job
# Needs: an ordinary fault
# Promise: `slurm`: a job survives pre-emption and a requeue. A listed name counts only "if it has come or gone since the script began".
# Happens: Tasks of an array run a Python script in one directory, read sample-N.txt and print to result-N.txt. Task 1 is stopped and requeued while task 2,
#   which began a little later, is still printing. Task 1 is refused with "result-2.txt has been added", and its script is ended, though that name came before
#   the stop, and the program never used it.
# Cause: `may_be_scripts_doing` (crates/identity/src/check.rs:71) goes by the time of last change, which every write moves, and not by when the name came.
#   `may_be_neighbours` does not excuse it, since it ends like an input. Python lists its script's directory to import anything. Read, and the control confirms
#   it.
# Fix: Go by the time of birth, or require that the directory has changed too. A neighbour that starts between the script's start and the run is still taken for
#   a new input, so Python's own listing may need an excuse. A name that went while the job was queued counts likewise, once anything else changes its
#   directory.
# Control: Task 2 prints nothing more.
# Repeats: 3 of 3 runs; the control 0 of 2. Release 0.4.0 holds
needs unshare /usr/bin/python3; needs_root
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -pf --mount-proc bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
cp /bin/bash ../slurmstepd; cp "$here/task.py" .; mkdir ../signs; echo 100 >sample-1.txt
batch() {
  local script="'$ts' run --nodes 2 --job-dir '$dir/job' -- /usr/bin/python3 task.py 1 >result-1.txt & echo \$! >../pid; wait \$!"
  ../slurmstepd -c 'env "$@"; exit' - ENVIRONMENT=BATCH SLURM_JOB_ID=7 SLURM_JOB_NODELIST=localhost SLURM_RESTART_COUNT="$1" bash -c "$script" 2>../err & job=$!
}
batch 0; within 40 grep -qx read ../err || unsure "the program did not start: $(cat ../err)"
# Task 2 starts a little later, and prints as it goes.
echo 0 >result-2.txt
[ -n "${CONTROL:-}" ] || while sleep .2; do echo 1; done >>result-2.txt &
kill "$(cat ../pid)"; ends 40 $job || unsure "the job did not stop"
touch ../signs/go
# Times of change are taken to be whole seconds.
sleep 2.1
batch 1; ends 40 $job || unsure "the job did not end"
cat ../err
[ "$status $(cat result-1.txt)" != "0 100" ] || holds "it went on"
grep -q 'result-2.txt has been added' ../err || unsure "status $status: $(tail -n 1 ../err)"
bug "status $status: $(grep -o 'result-2.txt.*' ../err)"
