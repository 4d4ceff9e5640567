# Class: lost-job
# Needs: plain use
# Promise: `script-ends`: with --script-checks-status nothing is ended, so a script may act on the status, try again or submit itself.
# Happens: A script has `trap 'qsub $0; exit 1' ERR`. Its run is stopped. It is ended before the trap, so nothing submits the job again.
# Cause: `Text::commands` in guard/heed.rs splits at a `;` inside quotes, and `may_test_a_run` wants `trap` and `ERR` in one piece. `traps` splits likewise. Read, and confirmed by the control.
# Fix: Find traps as `Trap::all_in` does.
# Control: The trap calls a function with the same two commands.
# Repeats: 6 of 6 runs; the control 0 of 2
export TESSELLATE_SCRIPT_CHECKS_STATUS=true
. "$here/stopped.sh"
printf '#!/bin/sh\nmkdir %s\n' "$dir/submitted" >"$dir/bin/qsub"; chmod +x "$dir/bin/qsub"
action="'qsub \$0; exit 1'"; [ -z "${CONTROL:-}" ] || action=failed
first "failed() { qsub \$0; exit 1; }\ntrap $action ERR\nRUN >draft\ncp draft out"
[ -d "$dir/submitted" ] || bug "the script gave $status, and did not submit itself"
holds "the script submitted itself"
