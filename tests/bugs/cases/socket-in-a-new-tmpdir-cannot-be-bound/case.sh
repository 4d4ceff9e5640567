# Class: lost-job
# Needs: plain use
# Promise: `new-tmpdir`: the program goes on using the old name, and reaches the new directory by it.
# Happens: In its second PBS submission a Python program starts multiprocessing.Manager(), which binds a socket in $TMPDIR. That gives ENOENT,
#   and the program fails with 1. The same command would then start afresh.
# Cause: Only crates/origin/src/files/resolve.rs:153 maps the old name. Nothing in crates/origin/src/files/sockets calls `scratch::to_present`. Only read.
# Fix: Map the paths of Unix sockets in bind, connect, sendto and sendmsg, and back in getsockname and its like.
# Control: One submission.
# Found by: a model that wrote none of the code
# Repeats: 3 of 3 runs; the control holds in 3 of 3
. "$here/batch.sh"; needs /usr/bin/python3; mkdir "$dir/tools"
cat >"$dir/tools/p.py" <<END
import multiprocessing, os, subprocess, time
os.mkdir("$dir/signs/waiting")
while not os.path.exists("$dir/signs/go"): time.sleep(.02)
with multiprocessing.Manager() as manager: print(manager.list(["right"])[0])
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
