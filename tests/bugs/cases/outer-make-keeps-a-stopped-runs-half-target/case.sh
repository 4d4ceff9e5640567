# Class: wrong-answer
# Needs: plain use
# Promise: `workflow`; docs/launching.md: a make that started the run deletes its half-made target.
# Happens: In a batch job a recipe calls another make, whose run is stopped by the scheduler's warning. The outer make keeps its half target.
#   The next submission gives 0 with 30 of 60 lines. A single make does so too if the run has --script-checks-status.
# Cause: crates/hosts/src/guard/end.rs:62 signals only the nearest make. Read, and the control fits.
# Fix: Signal every make up to the script, the outermost first.
# Control: One make.
# Found by: a model that wrote none of the code
# Repeats: 3 of 3 runs; the control holds in 3 of 3
. "$here/batch.sh"; needs make; here=$lib/common build printed-halves
run="tessellate run -- $dir/printed-halves $dir/signs/go 30"
recipe='$(MAKE) -s inner'; [ -z "${CONTROL:-}" ] || recipe=$run
printf 'out:\n\t%s >$@\ninner:\n\t%s\n' "$recipe" "$run" >Makefile
qsub make; within 30 grep -qx half "$err" || unsure "the job did not start"
kill -USR1 "$(pgrep -of '^tessellate run')"; finish; grep -q 'stopped at checkpoint' "$err" || unsure "it did not stop"
touch "$dir/signs/go"; qsub make; finish
[ $status = 0 ] || unsure "the second submission gave $status"
[ "$(cat out)" = "$(seq 60)" ] || bug "the second submission gave 0, with $(wc -l <out) of 60 lines"
holds "the whole output"
