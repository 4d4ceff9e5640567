# Class: lost-job
# Needs: plain use
# Promise: `script-ends`: with --script-checks-status nothing is ended, so a script may act on the status, try again or submit itself.
# Happens: REGRESSION. A script starts its job the first time, notes that in a file, and gives `resume` from then on. It submits itself after a stop, and ends with the
#   status. It is now ended at `touch started`, so the chain breaks.
# Cause: guard/marker.rs (c461fb89) takes `started` for a marker that skips the run, though the `else` has a `resume`. Read, and the control fits.
# Fix: A file is no marker if the other branch has a run too.
# Control: The test is written with `test`.
# Repeats: 2 of 2 runs; the control 0 of 1. An earlier build holds.
export TESSELLATE_SCRIPT_CHECKS_STATUS=true
. "$here/stopped.sh"
printf '#!/bin/sh\ncp "$1" ../queued\n' >"$dir/bin/qsub"; chmod +x "$dir/bin/qsub"
is_first='[ ! -e started ]'; [ -z "${CONTROL:-}" ] || is_first='test ! -e started'
first "if $is_first"'; then RUN >out; s=$?; touch started; else tessellate resume ../job >>out; s=$?; fi\n[ $s = 0 ] || qsub $0\nexit $s'
[ -e ../queued ] || bug "the script was ended with $status before it could submit itself"
holds "it submitted itself"
