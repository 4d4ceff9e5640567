# Class: wrong-answer
# Needs: plain use
# Promise: `other-command`, `changed-input`, `no-known-wrong`: no job goes on with other input.
# Happens: PBS starts a script in the home directory, and the program finds its sample by $PBS_O_WORKDIR. The job from mouse/ stops. The same script
#   is submitted from yeast/, with `>yeast/contigs`. It goes on with the mouse's job, and gives 0 with the mouse's contigs in yeast/contigs.
# Cause: crates/launcher/src/parameters/exceptions.txt lists PBS_O_WORKDIR, though the user chooses it. Another `>` file does not make it count
#   (parameters/mod.rs, `that_differ`). Read, and the control fits.
# Fix: Count it, at least if the output is a pipe or another file, or the job has entered or read below the old value. The same for SLURM_SUBMIT_DIR, LS_SUBCWD,
#   SGE_O_WORKDIR, and the job's name (`qsub -N SAMPLE`): PBS_JOBNAME, SLURM_JOB_NAME, LSB_JOBNAME, JOB_NAME.
# Control: The script first enters $PBS_O_WORKDIR.
# Found by: a model that wrote none of the code
# Repeats: 3 of 3 runs; the control holds in 3 of 3
. "$here/batch.sh"; needs /usr/bin/python3
mkdir "$dir"/{home,tools} mouse yeast; echo mouse >mouse/reads; echo yeast >yeast/reads
cat >"$dir/tools/asm.py" <<END
import os, time
os.chdir(os.environ["PBS_O_WORKDIR"])
reads = open("reads").read()
os.makedirs("$dir/signs/waiting", exist_ok=True)
while not os.path.exists("$dir/signs/go"): time.sleep(.02)
print("contigs of", reads.strip())
END
# PBS starts a script in the home directory.
start=$dir/home; [ -z "${CONTROL:-}" ] || start='$PBS_O_WORKDIR'
echo "cd $start; exec tessellate run -- /usr/bin/python3 $dir/tools/asm.py >\$PBS_O_WORKDIR/contigs" >"$dir/job.sh"
cd mouse; qsub bash "$dir/job.sh"; within 30 test -d "$dir/signs/waiting" || unsure "the job did not start"
kill $script; finish; grep -q 'stopped at checkpoint' "$err" || unsure "it did not stop"
touch "$dir/signs/go"; cd ../yeast; qsub bash "$dir/job.sh"; finish
[ $status = 0 ] || holds "the other sample's submission gave $status"
[ "$(cat contigs)" = "contigs of yeast" ] || bug "status 0, and yeast/contigs has: $(cat contigs)"
holds "each has its own answer"
