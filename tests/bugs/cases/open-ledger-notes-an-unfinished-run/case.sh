# Class: wrong-answer
# Needs: plain use
# Promise: docs/launching.md: until the job has finished, a script is ended before any other step changes a file.
# Happens: A Python driver keeps its list of finished samples open, and ignores the run's status. The run is stopped. The driver should be ended
#   before it adds the sample. It is ended only at its next `open`. The next submission skips the run, and gives 0 with 30 of 60 lines.
#   So it is with a shell's `exec 3>>list`.
# Cause: The watch sees only calls that name a file: `Step::of` in guard/rehearsal/step.rs makes no `Write` ("Only a copy's are noted"). The script is
#   not ended at once, since a later step looks at a file, so `passes` is false. Read, and confirmed by the control.
# Fix: In `Watch::keep`, judge a write to a regular file that is no log as a `Change` of it.
# Control: The driver opens the list after the run.
# Repeats: 6 of 6 runs; the control 0 of 2
. "$here/stopped.sh"
shell=python3 early='ledger = open("finished", "a")' late=
[ -z "${CONTROL:-}" ] || late=$early early=
first "import os, shutil, subprocess
if not os.path.exists('finished') or 'a' not in open('finished').read():
    $early
    subprocess.run('RUN'.split(), stdout=open('draft', 'w'))
    $late
    print('a', file=ledger, flush=True)
shutil.copy('draft', 'out')"
again; ! is_half out || bug "status 0, with $(wc -l <out) of 60 lines"
holds "no half of an output"
