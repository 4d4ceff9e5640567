# Class: wrong-answer
# Needs: plain use
# Promise: docs/launching.md: until the job has finished, a script is ended before any other step changes a file.
# Happens: REGRESSION of f06edb97. A script keeps its list of finished samples open, and ignores its run's status. The entry has the time in it, or any later
#   step has a `$(...)`. The run is stopped. The sample is noted, and the next submission gives 0 with 30 of 60 lines.
# Cause: guard/rehearsal/leave.rs `usual_entries` holds only the very bytes that both copies wrote, and none if a copy has listened, even after the write. Read.
# Fix: Compare writes by file and order, and ask only whether the copy had listened by then.
# Control: A fixed entry, and no `$(...)`.
# Repeats: 6 of 6 runs; the control 0 of 2
. "$here/stopped.sh"
date='$(date)' count='n=$(wc -l <draft);' time='time.time(),' wrong=
[ -z "${CONTROL:-}" ] || date='' count='' time=''
try() { first "$2"; again; ! is_half out || wrong+=" [$1]"; }
start='exec 3>>finished\nif ! grep -q ^a finished; then RUN >draft; echo a'
try date "$start $date >&3; fi\n[ -e draft ] && cp draft out"
try count "$start >&3; fi\n$count [ -e draft ] && cp draft out"
shell=python3 try python "import os, shutil, subprocess, time
if not os.path.exists('finished') or 'a' not in open('finished').read():
    ledger = open('finished', 'a')
    subprocess.run('RUN'.split(), stdout=open('draft', 'w'))
    print('a', $time file=ledger, flush=True)
shutil.copy('draft', 'out')"
[ -z "$wrong" ] || bug "status 0, with half of the lines:$wrong"
holds "no half of an output"
