# Class: wrong-answer
# Needs: plain use
# Promise: `script-ends`, docs/launching.md: a stopped run's readers "are then ended, and do not see the end of their input".
# Happens: A batch script ends with `exec RUN > >(sort -o out)`, unless `out` is there. The run stops, and `sort` writes half a result.
#   The next submission skips the run, and gives 0 with 30 of 60 lines.
# Cause: guard/mod.rs, `start_guard`: a launcher that is itself the script has no guard.
# Control: No `exec`.
. "$here/stopped.sh"
await_readers() { within 30 eval '! pgrep -x sort' || unsure "a reader runs on"; }
word='exec'; [ -z "${CONTROL:-}" ] || word=
first "[ ! -s out ] || exit 0\n$word RUN > >(sort -n -o out)"; await_readers
[ $status = 143 ] || bug "the stop gave $status"
[ ! -s out ] || bug "the stop leaves a result of $(wc -l <out) of 60 lines"
SETTING=other again; await_readers
[ $status = 125 ] && [ ! -s out ] || bug "a refusal gave $status, or left a result"
again; await_readers
[ $status = 0 ] && seq 60 | cmp -s - out || bug "the last submission gave $status, and not the native result"
first "mkfifo pipe; sort -n -o out pipe &\n$word RUN >pipe"; await_readers
[ ! -s out ] || bug "a named pipe's reader leaves $(wc -l <out) of 60 lines"

# The reader of a log is spared, and so writes what it has collected.
for step in 'exec > >(exec sort -o log) 2>&1; exec RUN' "exec ${run/ -- / --stdout-is-log -- } > >(exec sort -o log)"; do
  first "$step"; await_readers
  grep -qx 30 log || bug "the log has lost its lines: $step"
done
holds "the native result, and whole logs"
