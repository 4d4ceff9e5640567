# Class: lost-job
# Needs: an ordinary fault
# Promise: `script-ends`: with --script-checks-status nothing is ended, so a script may act on the status, try again or submit itself.
# Happens: REGRESSION. A recipe is `python3 retry.py RUN`, and that gives its arguments again until they succeed. A worker is killed, the job halts, and the wrapper gets
#   SIGKILL, so make fails. With the build before these fixes it tries again, and make finishes.
# Cause: guard/recipe.rs:43, `is_wrapper`, takes any program whose words end with the run's for one that only passes the status on. Read, and the control fits.
# Fix: Know the wrappers by name, or rehearse the process.
# Control: The wrapper gets the command as one word.
# Repeats: 3 of 3 runs; the control 0 of 3
export TESSELLATE_SCRIPT_CHECKS_STATUS=true
needs make python3 perl
echo '$| = 1; print "$_\n" for 1..30; mkdir "../waiting"; select undef, undef, undef, 0.01 until -e "../go"; print "$_\n" for 31..60' >"$dir/tool"
cat >"$dir/retry.py" <<'END'
import subprocess, sys
for _ in range(3):
    with open("out", "w") as out:
        if subprocess.call(" ".join(sys.argv[1:]).split(), stdout=out) == 0: sys.exit()
    open("../go", "w").close()
sys.exit(1)
END
quote=${CONTROL:+\'}
printf 'out:\n\tpython3 ../retry.py %s\n' "$quote$ts run --nodes 2 --job-dir ../job --checkpoint-every never -- perl ../tool$quote" >Makefile
make & first=$!
within 30 test -d ../waiting && kill -9 "$(worker 1)" && ends 60 $first || unsure "the job did not halt"
[ $status = 0 ] && seq 60 | cmp -s - out || bug "make gave $status, and the wrapper did not try again"
holds "the wrapper tried again"
