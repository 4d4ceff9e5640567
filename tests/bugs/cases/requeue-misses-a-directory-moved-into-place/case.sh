# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `changed-input`: a requeue is refused if a name has come to a listed directory since the script began.
# Happens: A batch script moves a staged directory of samples into place, and runs a program that lists it. After a requeue the staged one has one more sample.
#   The run goes on with the old listing, and gives 0 without that sample.
# Cause: `may_be_scripts_doing` (crates/identity/src/check.rs:71) looks only at the new name's own time of change. A rename of a directory above it leaves that
#   as it was. Read, and the control confirms it.
# Fix: Count every difference if the listed directory is another inode, and it or a link or directory on its path has changed since the script began.
# Control: The script moves only the new sample into the directory.
# Repeats: 3 of 3 runs; the control 0 of 2. Release 0.4.0 has it too
needs unshare; needs_root
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -pf --mount-proc bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
. "$here/turns.sh"
cp /bin/bash ../slurmstepd
batch() {
  local script="$2; '$ts' run --nodes 2 --job-dir '$dir/job' -- '$dir/turns' 'load samples/a.fq' 'count samples' 'meet a' print >out & echo \$! >../pid; wait \$!"
  : >"$dir/err"
  ../slurmstepd -c 'env "$@"; exit' - ENVIRONMENT=BATCH SLURM_JOB_ID=7 SLURM_JOB_NODELIST=localhost SLURM_RESTART_COUNT="$1" bash -c "$script" 2>"$dir/err" & job=$!
}
mkdir samples; echo 100 >samples/a.fq
batch 0 :; at a; kill "$(cat ../pid)"; ends 40 $job || unsure "the job did not stop"
cp -r samples next; echo 200 >next/b.fq; pass a
# Times of change are taken to be whole seconds.
sleep 2.1
step='mv samples last; mv next samples'; [ -z "${CONTROL:-}" ] || step='mv next/b.fq samples'
batch 1 "$step"; ends 40 $job || unsure "the job did not end"
[ "$status $(cat out)" != "0 101" ] || bug "status 0 with 101, where the script gives 102 natively"
[ "$status $(cat out)" = "0 102" ] || grep -q 'b.fq has been added' "$dir/err" || unsure "status $status: $(tail -n 1 "$dir/err")"
holds "status $status"
