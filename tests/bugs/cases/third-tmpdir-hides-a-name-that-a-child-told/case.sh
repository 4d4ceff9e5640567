# Class: wrong-answer
# Needs: plain use
# Promise: `new-tmpdir`, `right-answer`: a job goes on with a new $TMPDIR, and the old name still reaches its files.
# Happens: A job takes three PBS submissions. In the second, `realpath` tells it the present name of its directory in $TMPDIR, and it writes three parts there.
#   In the third it lists that path, finds none, and gives 0.
# Cause: A launcher maps only the first name of $TMPDIR.
# Control: Two submissions.
. "$here/batch.sh"; needs /usr/bin/python3; mkdir "$dir/tools"
cat >"$dir/tools/p.py" <<END
import glob, os, subprocess, time
def pause(n):
    os.mkdir(f"$dir/signs/at{n}")
    while not os.path.exists(f"$dir/signs/go{n}"): time.sleep(.02)
os.mkdir(os.environ["TMPDIR"] + "/parts"); os.symlink(os.environ["TMPDIR"] + "/parts", "work")
pause(1)
parts = subprocess.check_output(["realpath", "work"], text=True).strip()
for n in range(3): open(f"{parts}/{n}.fa", "w").close()
pause(2)
print(len(glob.glob(parts + "/*.fa")))
END
echo "exec tessellate run -- /usr/bin/python3 $dir/tools/p.py >result" >job.sh
stop() { kill $script; finish; grep -q 'stopped at checkpoint' "$err" || unsure "it did not stop"; }
reach() { within 30 test -d "$dir/signs/at$1" || unsure "the job did not get on: $(tail -n 1 "$err")"; }
qsub bash job.sh; reach 1
[ -n "${CONTROL:-}" ] || { stop; qsub bash job.sh; }
touch "$dir/signs/go1"; reach 2
# A stop just after a child has run saves nothing.
"$ts" checkpoint || unsure "no checkpoint"
kill $script; finish
touch "$dir/signs/go2"; qsub bash job.sh; finish
[ "$status $(cat result)" = "0 3" ] || bug "status $status, and the program found $(cat result) of its 3 parts"
holds "all 3 parts"
