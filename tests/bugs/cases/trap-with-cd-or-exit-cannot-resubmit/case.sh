# Class: lost-job
# Needs: plain use
# Promise: `script-ends`: with --script-checks-status nothing is ended, so a script may act on the status, try again or submit itself.
# Happens: A script's trap for USR1 begins with `cd $dir || exit`, and then saves a log and submits the job again, by a function from another file or by `$QSUB`.
#   Script and run are warned. The script is ended inside its trap, and nothing is queued. A regression of c57f5305.
# Cause: guard/trap.rs `commands` drops what follows `cd ||`, so `may_exit` is false, and `parting` grants only steps that the text names. Read, and confirmed by the control.
# Fix: Grant the steps in front of the unwarned course's to any trap, and not only to one that may exit.
# Control: The test is `[ -d . ] || exit`.
# Repeats: 6 of 6 runs; the control 0 of 2
export TESSELLATE_SCRIPT_CHECKS_STATUS=true
. "$here/stopped.sh"
printf '#!/bin/sh\necho x >>queued\n' >"$dir/bin/qsub"; chmod +x "$dir/bin/qsub"
echo 'save() { cp log saved; qsub job.sh; }' >"$dir/functions"
check='cd $PWD'; [ -z "${CONTROL:-}" ] || check='[ -d . ]'
for step in save '$QSUB job.sh'; do
  [ ! -e "$dir/job" ] || "$ts" remove "$dir/job" >/dev/null 2>&1
  rm -rf queued ../waiting
  printf '%s\n' ". ../functions; QSUB=qsub; echo >log" "trap '$check || exit; $step' USR1" "$run >out" "touch done" >"$dir/script"; submit
  within 30 test -d ../waiting && kill -USR1 $script "$(status 's["launcher_pid"]')" && ends 60 $script || unsure "the job did not stop"
  [ -e queued ] || bug "the trap's '$step' queued nothing, and the script gave $status"
done
holds "each trap queued the job"
