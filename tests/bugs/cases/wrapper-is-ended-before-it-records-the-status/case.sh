# Class: hang
# Needs: plain use
# Promise: `script-ends`: with --script-checks-status nothing is ended, so a script may act on the status, try again or submit itself.
# Happens: REGRESSION. A wrapper of Cromwell's form has `(RUN); echo $? >rc.tmp; sync; mv rc.tmp rc`. With 9886dfa4 a stop left 143 in rc. Now the script
#   is ended first and there is no rc, for which such an engine waits. Cromwell itself was not run.
# Cause: crates/hosts/src/guard/rehearsal/step.rs:17: a Step::Change is only a name. What the copies write is not compared, so the verdict is Passes.
#   Read, and the control fits.
# Fix: Compare what the copies write to each file. A script that records the status there has heeded it, and may go on to publish that file.
#   `echo "$s $?" >>statuses` is the same.
# Control: The wrapper also exits with the status.
# Repeats: 3 of 3 runs; the control holds in 3 of 3
export TESSELLATE_SCRIPT_CHECKS_STATUS=true
. "$here/stopped.sh"
first '(\nRUN\n) >stdout\ns=$?\necho $s >rc.tmp\nsync rc.tmp\nmv rc.tmp rc'"${CONTROL:+\\nexit \$s}"
[ "$(cat rc)" = 143 ] || bug "the wrapper gave $status, and left no rc"
holds "rc has 143"
