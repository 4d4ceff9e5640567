# Class: lost-job
# Needs: plain use
# Promise: `new-tmpdir`. docs/launching.md: "A child gets the new name in its arguments and variables".
# Happens: In its second PBS submission the program runs `sort -o$TMPDIR/sorted`. The child gets the old name, and the job halts.
# Cause: crates/hostfs/src/scratch.rs:75 replaces no path that follows a letter. Only read.
# Fix: Accept a path that follows a word's leading `-X`. `without_scratch` uses the same function for the job's own command.
# Control: One submission.
# Found by: a model that wrote none of the code
# Repeats: 3 of 3 runs; the control holds in 3 of 3
. "$here/batch.sh"; needs /usr/bin/python3; mkdir "$dir/tools"
cat >"$dir/tools/p.py" <<END
import multiprocessing, os, subprocess, time
os.mkdir("$dir/signs/waiting")
while not os.path.exists("$dir/signs/go"): time.sleep(.02)
name = os.environ["TMPDIR"] + "/sorted"
subprocess.run(["sort", "-o" + name], input=b"right", check=True)
print(open(name).read(), end="")
END
echo "exec tessellate run -- /usr/bin/python3 $dir/tools/p.py >result" >job.sh
qsub bash job.sh; within 30 test -d "$dir/signs/waiting" || unsure "the job did not start"
if [ -z "${CONTROL:-}" ]; then
  kill $script; finish; grep -q 'stopped at checkpoint' "$err" || unsure "it did not stop"
  qsub bash job.sh
fi
touch "$dir/signs/go"; finish
[ "$status $(cat result)" = "0 right" ] || bug "status $status: $(grep -m 1 'Error\|child' "$err")"
holds "the native answer"
