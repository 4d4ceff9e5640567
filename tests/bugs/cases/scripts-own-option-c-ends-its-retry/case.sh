# Class: broken-promise
# Needs: plain use
# Promise: `script-ends`: with --script-checks-status nothing is ended, so a script may act on the status, try again or submit itself.
# Happens: A batch job runs `bash assemble.sh -c 32`, whose text is `until tessellate run ...`. The run stops, and the guard ends the batch job before the retry.
# Cause: crates/hosts/src/guard/heed.rs:70 looks for -c among all words, also the script's own arguments, and so takes "32" for the text. The control confirms it.
# Fix: Read the shell's options only up to the first operand. A script's own -e is likewise taken for `errexit`.
# Control: The option is -t.
# Found by: a model that wrote none of the code
# Repeats: 3 of 3 runs; the control holds in 3 of 3
export TESSELLATE_SCRIPT_CHECKS_STATUS=true
. "$here/batch.sh"; here=$lib/common build printed-halves
cat >assemble.sh <<END
until tessellate run -- $dir/printed-halves $dir/signs/go 30 >out; do echo "trying again" >&2; touch $dir/signs/go; done
END
option=-c; [ -z "${CONTROL:-}" ] || option=-t
echo "bash assemble.sh $option 32" >job.sh
qsub bash job.sh; within 30 grep -qx half "$err" || unsure "the job did not start"
kill -TERM "$(pgrep -of '^tessellate run')"; finish
[ "$status $(wc -l <out)" = "0 60" ] || bug "the script gave $status without its retry: $(grep -o 'ending the batch job[^;]*' "$err")"
holds "the script tried again"
