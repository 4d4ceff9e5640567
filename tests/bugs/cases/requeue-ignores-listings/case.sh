# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `changed-input`: a requeue is refused if its script has changed what the job saw.
# Happens: A batch script fetches samples into a directory, and runs a program that lists it. The job is stopped and requeued, and the script fetches one more.
#   The run goes on with the old listing, and gives 0 without that sample. So it does if the samples are beside the job's output.
# Control: What comes before the script starts is no difference, as in a native run that took longer. Nor is another task's output (both part of this case).
needs unshare; needs_root
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -pf --mount-proc bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
. "$here/turns.sh"
cp /bin/bash ../slurmstepd
# batch RESTARTS STEP: the script takes that step first.
batch() {
  local script="$2; '$ts' run --nodes 2 --job-dir '$dir/job' -- '$dir/turns' 'load $in/a.fq' 'count $in' 'meet a' print >out & echo \$! >../pid; wait \$!"
  : >"$dir/err"
  ../slurmstepd -c 'env "$@"; exit' - ENVIRONMENT=BATCH SLURM_JOB_ID=7 SLURM_JOB_NODELIST=localhost SLURM_RESTART_COUNT="$1" bash -c "$script" 2>"$dir/err" & job=$!
}
# trial BEFORE STEP: sets $status.
trial() {
  rm -rf ./* ../job ../signs/*; mkdir -p "$in"; echo 100 >"$in/a.fq"
  batch 0 :; at a; kill "$(cat ../pid)"; ends 40 $job || unsure "the job did not stop"
  eval "$1"; pass a
  # Times of change are taken to be whole seconds.
  sleep 2.1
  batch 1 "$2"; ends 40 $job || unsure "the job did not end"
}
for in in samples .; do
  trial : "echo 200 >$in/b.fq"
  [ $status = 125 ] && grep -q 'b.fq has been added' "$dir/err" || bug "status $status with $(cat out), in spite of $in/b.fq"
done
in=samples; trial 'echo 200 >samples/b.fq' :
[ "$status $(cat out)" = "0 101" ] || bug "status $status for a sample that came meanwhile: $(tail -n 1 "$dir/err")"
in=.; trial : 'echo 1 >task-2.out'
[ "$status $(cat out)" = "0 102" ] || bug "status $status for another task's output: $(tail -n 1 "$dir/err")"
holds "only the script's new samples were refused"
