# Class: lost-job
# Needs: plain use
# Promise: `script-ends`: with --script-checks-status nothing is ended, so a script may act on the status, try again or submit itself.
# Happens: A script has `trap 'touch warned' USR1`, and after its run `if [ -e warned ]; then rm warned; qsub $0; exit; fi`. Both get the warning.
#   The script is ended at the `rm`, so nothing submits the job again, and the flag is left for the next submission.
# Cause: In a rehearsal `touch` makes nothing, so no copy takes that branch, and `Leave::allows` in guard/rehearsal/leave.rs refuses its `rm`. Only read.
# Fix: Let a script remove a file that one of its granted steps has made.
# Control: The flag is a variable.
# Repeats: 6 of 6 runs; the control 0 of 2
export TESSELLATE_SCRIPT_CHECKS_STATUS=true
. "$here/stopped.sh"
printf '#!/bin/sh\nmkdir %s\n' "$dir/submitted" >"$dir/bin/qsub"; chmod +x "$dir/bin/qsub"
note='touch warned' ask='[ -e warned ]' forget='rm warned'
[ -z "${CONTROL:-}" ] || note='warned=1' ask='[ -n "$warned" ]' forget='warned='
printf '%s\n' "trap '$note' USR1" "$run >draft" "if $ask; then $forget; qsub \$0; exit; fi" 'cp draft out' >"$dir/script"
submit
within 30 test -d ../waiting && kill -USR1 $script "$(status 's["launcher_pid"]')" && ends 60 $script || unsure "the job did not stop"
[ -d "$dir/submitted" ] || bug "the script gave $status, and did not submit itself"
holds "the script submitted itself"
