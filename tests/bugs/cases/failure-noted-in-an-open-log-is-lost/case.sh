# Class: broken-promise
# Needs: plain use
# Promise: `script-ends`: with --script-checks-status nothing is ended, so a script may act on the status, try again or submit itself.
# Happens: A script notes its run's failure in a log that it has open: by `|| echo failed >&3`, by Python's `logging`, or by a plain `|| echo failed` under dash.
#   It is ended before that write, so the failure is noted nowhere. A Python driver that logs a line, asks `tessellate status` and exits with 3 is ended too.
#   A regression of c57f5305.
# Cause: `forbids_write` in guard/hold.rs forbids each write to a ledger if the leave is empty, and no rehearsal notes such a write, so one that only
#   the failure leads to earns none. dash keeps its own output at descriptor 10 during `RUN >out`, so the job's log is a ledger too. Read, and confirmed by the control.
# Fix: Note a copy's writes to ledgers, and compare them with those of the copy that was told 0. Take the script's outputs as they are at the write.
# Control: The log is opened after the run.
# Repeats: 6 of 6 runs; the control 0 of 2
export TESSELLATE_SCRIPT_CHECKS_STATUS=true
. "$here/stopped.sh"
wrong=
try() { first "$2" >"$dir/printed" 2>&1; grep -qsx failed log "$dir/printed" || wrong+=" $1"; }
if [ -z "${CONTROL:-}" ]; then
  try bash 'exec 3>>log\nRUN >out || echo failed >&3\n[ -e out ] && touch done'
  shell=dash try dash 'RUN >out 2>err || echo failed\n[ -e out ] && touch done'
else
  try bash 'RUN >out || echo failed >>log\n[ -e out ] && touch done'
  shell=dash try dash 'RUN >out 2>err || echo failed >>log\n[ -e out ] && touch done'
fi
shell=python3 try python "import logging, os, subprocess
logging.basicConfig(handlers=[logging.FileHandler('log', delay=bool('${CONTROL:-}'))], format='%(message)s')
if subprocess.run('RUN'.split(), stdout=open('out', 'w')).returncode: logging.error('failed')
os.path.exists('out')"
[ -z "$wrong" ] || bug "the failure is not in the log of:$wrong"
holds "each script noted the failure"
