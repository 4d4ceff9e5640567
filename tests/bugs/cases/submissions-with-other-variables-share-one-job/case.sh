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
  (submit SAMPLE=a SLURM_JOB_ID=70003 WORK=/tmp/70003 OMP_NUM_THREADS=4 PYTHONPATH=/a:/a:/b TART=1 LANG=C) >log 2>"$dir/err"
  [ $?:$(cat log) = 0:a ] && grep -q 'going on from' "$dir/err" || bug "the stopped command did not go on: $(cat "$dir/err")"
done
rm -rf "$dir"/{job,gate,err}
(submit SAMPLE=a SLURM_JOB_ID=70004 BEGAN=1) >out.70004 2>"$dir/err" & job=$!
within 20 grep -q waiting "$dir/err" && kill $job && ends 20 $job && [ $status = 143 ] || unsure "the job did not stop"
touch "$dir/gate"
(submit SAMPLE=a SLURM_JOB_ID=70005 BEGAN=2) >out.70005 || bug "an output that has the job's number made it another job"
holds "no submission got another's answer"
