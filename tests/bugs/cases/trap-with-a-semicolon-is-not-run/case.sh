# Class: lost-job
# Needs: plain use
# Promise: `script-ends`: with --script-checks-status nothing is ended, so a script may act on the status, try again or submit itself.
# Happens: A script has `trap 'touch one; touch two' USR1`, and no word that looks at a status. It and its run are warned. It is ended before the trap runs.
# Cause: guard/heed.rs, `Text::traps`, splits the text at each `;`, and so misses the signal's name.
# Control: The trap calls a function that has those commands.
export TESSELLATE_SCRIPT_CHECKS_STATUS=true
. "$here/stopped.sh"
action='touch one; touch two'; [ -z "${CONTROL:-}" ] || action=both
printf '%s\n' 'both() { touch one; touch two; }' "trap '$action' USR1" "$run >out" 'touch done' >"$dir/script"; submit
within 30 test -d ../waiting && kill -USR1 $script "$(status 's["launcher_pid"]')" && ends 60 $script || unsure "the job did not stop"
[ -e two ] || bug "the trap did not run"
holds "the trap ran"
