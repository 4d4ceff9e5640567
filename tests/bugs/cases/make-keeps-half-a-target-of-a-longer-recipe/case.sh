# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `workflow`, `only-time`: an engine's retry goes on, and a lost node never costs the right answer.
# Happens: Outside a scheduler, a recipe is `timeout 100 RUN >$@` or `cd .; RUN >$@`, or the Makefile has `.SHELLFLAGS = -ec`. A worker is killed and the job
#   halts. make keeps 30 of 60 lines, and the next make gives 0. This is what is left of make-keeps-half-a-target-behind-its-shell, and is no known issue.
#   A native program that alone was killed behind that shell would leave its half too.
# Cause: crates/overseer/src/parent.rs, `is_plain_recipe`, wants the parent to be a shell with a lone `-c`, and no `;` or `(` anywhere. Read, and the control fits.
# Fix: Look past wrappers, accept `-ec`, and accept a run that is the line's last command.
# Control: The recipe is `RUN >$@`.
# Repeats: 3 of 3 runs; the control holds in 3 of 3
needs make; here=$lib/common build printed-halves
wrong=
for pair in '|timeout 100' '|cd .;' '.SHELLFLAGS = -ec|'; do
  [ -z "${CONTROL:-}" ] || pair='|'
  rm -rf out ../go ../job
  printf '%s\nout:\n\t%s run --nodes 2 --job-dir ../job --checkpoint-every never -- ../printed-halves ../go 30 >$@\n' "${pair%|*}" "${pair#*|} $ts" >Makefile
  make & first=$!
  within 30 test -s out && within 30 worker 1 && kill -9 "$(worker 1)" && ends 60 $first || unsure "the job did not halt"
  touch ../go; make && ! seq 60 | cmp -s - out && wrong+=" [$pair]: $(wc -l <out)"
done
[ -z "$wrong" ] || bug "status 0, and of 60 lines:$wrong"
holds "no half of a target"
