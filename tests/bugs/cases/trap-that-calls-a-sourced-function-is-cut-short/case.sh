# Class: lost-job
# Needs: plain use
# Promise: `script-ends`: with --script-checks-status nothing is ended, so a script may act on the status, try again or submit itself.
# Happens: REGRESSION. A script reads a function from another file, and has `trap 'echo warned; carry_on' USR1`, or gives the function an argument. The function submits
#   the continuation and exits. At the warning the script is ended first, so nothing is submitted.
# Cause: guard/trap.rs:36 (b85d1752): an action with a space no longer counts as defined elsewhere. Read, and the control fits. Since then `may_run` also refuses
#   `touch ~/warned` and `mkdir w/{a,b}` in a trap, since the expanded words are not in its text.
# Fix: Count it as elsewhere if any of its commands is neither a builtin nor in PATH. Add `~` and `{` to the signs of an expansion.
# Control: The action is the function's bare name.
# Repeats: 2 of 2 runs; the control 0 of 1. An earlier build holds.
export TESSELLATE_SCRIPT_CHECKS_STATUS=true
. "$here/stopped.sh"
printf '#!/bin/sh\ncp "$1" ../queued\n' >"$dir/bin/qsub"; chmod +x "$dir/bin/qsub"
echo 'carry_on() { qsub ../resume.sh; exit 0; }' >"$dir/site.sh"; echo 'tessellate resume ../job' >"$dir/resume.sh"
action='echo warned; carry_on'; [ -z "${CONTROL:-}" ] || action=carry_on
printf '%s\n' "source ../site.sh; trap '$action' USR1" "$run >out" "touch done" >"$dir/script"; submit
within 30 test -d ../waiting && kill -USR1 -- -$script && ends 60 $script || unsure "the job did not stop"
[ -e ../queued ] || bug "the script was ended with $status before its trap could submit the continuation"
holds "the trap submitted the continuation"
