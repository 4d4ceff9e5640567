# Class: wrong-answer
# Needs: plain use
# Promise: `new-tmpdir`, `right-answer`: a job goes on with a new $TMPDIR, and the old name still reaches its files.
# Happens: A job takes three PBS submissions. In the second it resolves its own link `work`, which leads into $TMPDIR, and writes three parts there.
#   In the third it lists that path, finds none, and gives 0.
# Cause: A restored link has the present name, and `readlink` shows that to the program. So does a child's output, as of `mktemp -d`.
#   The third launcher maps only the first name (crates/launcher/src/options.rs, `move_of_scratch`). The leak was seen, and the rest read.
# Fix: Record every name that $TMPDIR has had, and map them all. Also pass `readlink` through `to_first`.
# Control: Two submissions.
# Found by: a model that wrote none of the code
# Repeats: 3 of 3 runs; the control holds in 3 of 3
. "$here/batch.sh"; needs /usr/bin/python3; mkdir "$dir/tools"
cat >"$dir/tools/p.py" <<END
import glob, os, time
def pause(n):
    os.mkdir(f"$dir/signs/at{n}")
    while not os.path.exists(f"$dir/signs/go{n}"): time.sleep(.02)
os.mkdir(os.environ["TMPDIR"] + "/parts"); os.symlink(os.environ["TMPDIR"] + "/parts", "work")
pause(1)
parts = os.path.realpath("work")
for n in range(3): open(f"{parts}/{n}.fa", "w").close()
pause(2)
print(len(glob.glob(parts + "/*.fa")))
END
echo "exec tessellate run -- /usr/bin/python3 $dir/tools/p.py >result" >job.sh
stop() { kill $script; finish; grep -q 'stopped at checkpoint' "$err" || unsure "it did not stop"; }
reach() { within 30 test -d "$dir/signs/at$1" || unsure "the job did not get on: $(tail -n 1 "$err")"; }
qsub bash job.sh; reach 1
[ -n "${CONTROL:-}" ] || { stop; qsub bash job.sh; }
touch "$dir/signs/go1"; reach 2; stop
touch "$dir/signs/go2"; qsub bash job.sh; finish
[ "$status $(cat result)" = "0 3" ] || bug "status $status, and the program found $(cat result) of its 3 parts"
holds "all 3 parts"
