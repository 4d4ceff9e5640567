# Class: lost-job
# Needs: plain use
# Promise: `script-ends`: with --script-checks-status nothing is ended, so a script may act on the status, try again or submit itself.
# Happens: A script skips its run if `$s.txt` is there. If the job's directory is left after the run, it submits itself by `qsub $0 >jobid.txt`, and leaves.
#   It is ended at the redirection, and nothing is queued. A regression of c57f5305.
# Cause: `may_be` in guard/marker.rs takes each new file that ends in `.txt` for the marker, even one that the script has leave for. Read, and confirmed by the control.
# Fix: A name that the script's text spells out, or that is made before the script submits itself, is not the marker with a variable.
# Control: The file is `jobid`.
# Repeats: 6 of 6 runs; the control 0 of 2
export TESSELLATE_SCRIPT_CHECKS_STATUS=true
. "$here/stopped.sh"
printf '#!/bin/sh\necho x >>queued\n' >"$dir/bin/qsub"; chmod +x "$dir/bin/qsub"
file=jobid.txt; [ -z "${CONTROL:-}" ] || file=jobid
first 's=a; [ -e $s.txt ] && exit 0\nRUN >out\nif [ -d ../job ]; then qsub $0 >'$file'; exit; fi\nsort out >$s.txt'
[ -e queued ] || bug "nothing was queued, and the script gave $status"
holds "the script queued itself"
