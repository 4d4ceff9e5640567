# Class: lost-job
# Needs: plain use
# Promise: `script-ends`: with --script-checks-status nothing is ended, so a script may act on the status, try again or submit itself.
# Happens: REGRESSION. A script looks for its result, and submits itself through a pipe or as an edited copy, or tries again under `timeout`.
#   It is ended first, so the job is never finished. The build before these fixes goes on.
# Cause: rehearsal/origin.rs, `is_come_back_to`, knows a script only by a file with the same bytes, and a retry only as a suffix of the earlier command.
#   For `timeout`, the leave that its exec has does not reach the run below it. Only read.
# Fix: Count a submission from a pipe, and let a launcher be judged by its own words when it is loaded.
# Control: `qsub "$0"`, and no `timeout`.
# Repeats: 3 of 3 runs; the control 0 of 3
export TESSELLATE_SCRIPT_CHECKS_STATUS=true
. "$here/stopped.sh"
printf '#!/bin/sh\necho x >>%s/cwd/submitted\n' "$dir" >"$dir/bin/qsub"; chmod +x "$dir/bin/qsub"
wrong='' wrapper='timeout 100'
for steps in 'cat "$0" | qsub' 'echo "bash $0" | qsub' 'sed "s/^TRY=1/TRY=2/" "$0" >next; qsub next'; do
  [ -z "${CONTROL:-}" ] || steps='qsub "$0"' wrapper=
  first 'TRY=1\nRUN >out; if [ ! -e result ]; then '"$steps"'; fi'
  [ -e submitted ] || wrong+=" [$steps]"
done
first 'RUN >out; until [ -e ../go ]; do touch ../go; '"$wrapper"' RUN >out; done'
seq 60 | cmp -s - out || wrong+=" [timeout]"
[ -z "$wrong" ] || bug "ended before it could go on:$wrong"
holds "each went on"
