# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `workflow`, `only-time`: an engine's retry goes on, and a lost node never costs the right answer.
# Happens: Outside a scheduler, a recipe is `RUN >$@ || { echo failed; exit 1; }`. A worker is killed and the job halts.
#   make keeps 30 of 60 lines, and the next make gives 0.
# Cause: guard/recipe.rs leaves a recipe alone if it may act on the status, and make deletes a target only after a signal.
# Control: The Makefile has `.DELETE_ON_ERROR:`.
needs make; here=$lib/common build printed-halves
printf '%s\nout:\n\t%s run --nodes 2 --job-dir ../job --checkpoint-every never -- ../printed-halves ../go 30 >$@ || { echo failed; exit 1; }\n' \
  "${CONTROL:+.DELETE_ON_ERROR:}" "$ts" >Makefile
make & first=$!
within 30 test -s out && within 30 worker 1 && kill -9 "$(worker 1)" && ends 60 $first || unsure "the job did not halt"
touch ../go; make || unsure "the second make failed"
seq 60 | cmp -s - out || bug "status 0, with $(wc -l <out) of 60 lines"
holds "no half of a target"
