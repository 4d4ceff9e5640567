# Class: wrong answer
# Promise: docs/promises.md: "it does not go on with another program or other input"
# Shows: `sbatch --export=SAMPLE=a` is stopped. The same script with SAMPLE=b goes on from its checkpoint, and gives a's answer with status 0.
#   So it does if the output is the same `>` file, or if the program names its own.
# Control: the stopped command goes on, with what else differs between two submissions (part of this case).
script='echo waiting >&2; until [ -e ../gate ]; do :; done; : $WORK $OMP_NUM_THREADS $PYTHONPATH $RESTART $TARTS; echo $SAMPLE'
submit() { exec env "$@" "$ts" run -n 2 --job-dir "$dir/job" $option -- bash -c "$script"; }
for option in --stdout-is-log ''; do
  rm -rf "$dir"/{job,gate,err} log
  (submit SAMPLE=a SLURM_JOB_ID=70001 WORK=/tmp/70001 OMP_NUM_THREADS=2 PYTHONPATH=/a:/b) >log 2>"$dir/err" & job=$!
  within 20 grep -q waiting "$dir/err" || unsure "the job did not start"
  kill -TERM $job; ends 20 $job && [ $status = 143 ] || unsure "the job did not stop"
  touch "$dir/gate"
  (submit SAMPLE=b SLURM_JOB_ID=70002 WORK=/tmp/70002 OMP_NUM_THREADS=2 PYTHONPATH=/a:/b) >log && grep -q a log && bug "status 0, and b got a's answer"
  (submit SAMPLE=b SLURM_JOB_ID=70001 SLURM_RESTART_COUNT=1 WORK=/tmp/70001 OMP_NUM_THREADS=2 PYTHONPATH=/a:/b) >log && bug "status 0 for b, as in a requeued loop"
  for other in WORK=/tmp/70003 TART=1 LANG=xx; do
    (submit SAMPLE=a SLURM_JOB_ID=70003 WORK=/tmp/70001 OMP_NUM_THREADS=2 PYTHONPATH=/a:/b $other) >log 2>"$dir/err"
    [ $? = 125 ] && grep -q "${other%=*}.*tessellate resume" "$dir/err" || bug "$other was not refused: $(cat "$dir/err")"
  done
  (submit SAMPLE=a SLURM_JOB_ID=70003 WORK=/tmp/70001 OMP_NUM_THREADS=4 PYTHONPATH=/a:/a:/b) >log 2>"$dir/err"
  [ $?:$(cat log) = 0:a ] && grep -q 'going on from' "$dir/err" || bug "the stopped command did not go on: $(cat "$dir/err")"
done
rm -rf "$dir"/{job,gate,err}
(submit SAMPLE=a SLURM_JOB_ID=70004 BEGAN=1) >out.70004 2>"$dir/err" & job=$!
within 20 grep -q waiting "$dir/err" && kill $job && ends 20 $job && [ $status = 143 ] || unsure "the job did not stop"
touch "$dir/gate"
(submit SAMPLE=a SLURM_JOB_ID=70005 BEGAN=2) >out.70005 2>"$dir/err"
[ $? = 125 ] && grep -q 'BEGAN.*tessellate resume' "$dir/err" || bug "another \$BEGAN was not refused: $(cat "$dir/err")"
(submit SAMPLE=a SLURM_JOB_ID=70006 BEGAN=1) >out.70006 && [ "$(cat out.70006)" = a ] || bug "an output that has the job's number made it another job"
holds "no submission got another's answer"
