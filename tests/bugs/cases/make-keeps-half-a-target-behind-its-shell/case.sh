# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `workflow`, `only-time`: an engine's retry goes on, and a lost node never costs the right answer.
# Happens: Outside a scheduler, a recipe is `RUN >$@`. A worker is killed and the job halts. make keeps 30 of 60 lines, and the next make gives 0 with
#   "up to date". So it is with `cd x && RUN` and `timeout 100 RUN`, and after SIGTERM to the launcher. This is what is left of
#   make-keeps-half-a-target-outside-a-scheduler. A native program that alone was killed behind that shell would leave its half too.
# Cause: crates/overseer/src/parent.rs, `die_if_due`, looks only at the parent, which here is make's `sh -c`. Read, and the control fits.
# Fix: Look for make past a `sh -c` or a wrapper, as the guard does.
# Control: The recipe begins with `exec`.
# Repeats: 3 of 3 runs; the control holds in 3 of 3
needs make; here=$lib/common build printed-halves
printf 'out:\n\t%s run --nodes 2 --job-dir ../job --checkpoint-every never -- ../printed-halves ../go 30 >$@\n' "${CONTROL:+exec }$ts" >Makefile
make & first=$!
within 30 test -s out && within 30 worker 1 && kill -9 "$(worker 1)" && ends 60 $first || unsure "the job did not halt"
touch ../go; make && ! seq 60 | cmp -s - out && bug "status 0, with $(wc -l <out) of 60 lines"
holds "no half of a target"
