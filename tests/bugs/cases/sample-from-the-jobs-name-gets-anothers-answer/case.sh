# Class: wrong-answer
# Needs: plain use
# Promise: `same-command`: one sample never gets another's answer.
# Happens: A program finds its sample by `$SLURM_JOB_NAME`, and has no `>` file of its own. It is stopped, and the script is submitted under another sample's name. That goes on with the first sample, and gives 0.
# Control: The name is an engine's, and in no file's name. Then the job must go on, once that variable is declared.
. "$here/turns.sh"
echo 1 >mouse.fq; echo 2 >yeast.fq
# trial STEP OLD NEW: the shell puts the name in the step.
trial() {
  rm -rf ../signs/* "$dir/job" "$dir/err"
  go() { SLURM_JOB_NAME=$2 "$ts" run --nodes 2 --job-dir "$dir/job" -- /bin/sh -c "$1"'; echo one >&2; until [ -e ../signs/one ]; do :; done; echo $x' >"$dir/out" 2>"$dir/err" & job=$!; }
  go "$1" "$2"; at one; stop; pass one
  go "$1" "$3"; ends 40 $job || unsure "the job did not end"; cat "$dir/err"
}
trial 'read x <$SLURM_JOB_NAME.fq' mouse yeast
[ $status = 125 ] && grep -q 'another $SLURM_JOB_NAME' "$dir/err" || bug "status $status, and yeast has the answer $(cat "$dir/out")"
trial 'echo x >$SLURM_JOB_NAME.out' mouse yeast
[ $status = 125 ] || bug "status $status, and yeast has no output"
trial 'read x <mouse.fq' snakejob.1 snakejob.2
[ $status = 125 ] && grep -q "set TESSELLATE_IGNORE=$TESSELLATE_IGNORE:SLURM_JOB_NAME\>" "$dir/err" || bug "an engine's new name gave $status, or no word"
TESSELLATE_IGNORE+=:SLURM_JOB_NAME
go 'read x <mouse.fq' snakejob.2; ends 40 $job || unsure "the job did not end"
[ $status = 0 ] && grep -q 'going on' "$dir/err" || bug "an engine's new name gave $status"
holds "each name was refused, and the declared one went on"
