# Class: lost-job
# Needs: plain use
# Promise: `script-ends`: with --script-checks-status nothing is ended, so a script may act on the status, try again or submit itself.
# Happens: REGRESSION. `trap 'kill -USR1 $p; wait $p; cp -a job saved; exit' TERM USR1; RUN & p=$!; wait`. The warning comes, the run stops, and the script is
#   killed before it copies the job, which would then go with the node's scratch disk. So it is with a trap for USR1 alone. With 9886dfa4 both copied it.
# Cause: crates/hosts/src/guard/rehearsal/mod.rs, `compare`: both copies are already inside the trap, so its steps pass for a success's, and the verdict is
#   Passes. Read, and the control fits.
# Fix: A script that is in a trap for the warning is acting on the stop. If it catches a signal that stops a job (SigCgt), do not believe Passes unless the
#   steps lie past that trap. zsh and ksh93 are killed in the same way, and dash with USR1 alone.
# Control: The trap ends with `exit 1`.
# Repeats: 3 of 3 runs; the control holds in 3 of 3
export TESSELLATE_SCRIPT_CHECKS_STATUS=true
. "$here/stopped.sh"
lost=
for signals in 'TERM USR1' USR1; do
  [ ! -e ../job ] || "$ts" remove ../job; rm -rf ../job ../waiting saved
  echo "trap 'kill -USR1 \$p; wait \$p; cp -a ../job saved; exit ${CONTROL:+1}' $signals; $run >out & p=\$!; wait" >"$dir/script"
  submit; within 30 test -d ../waiting && kill -USR1 $script && ends 60 $script || unsure "the job did not stop"
  [ -d saved ] || lost+=" [$signals] gave $status."
done
[ -z "$lost" ] || bug "the trap was ended before it saved the job:$lost"
holds "each trap saved the job"
