# Class: wrong-answer
# Needs: plain use
# Promise: docs/launching.md: a batch script does not succeed past a run that has stopped; `same-command`.
# Happens: A script has `set -e` and `parallel --joblog log --resume RUN`, the usual way to outlast a time limit. The warning stops the run, and parallel
#   logs it as done, with 143. The next submission skips it, and gives 0 with 30 of 60 lines. Natively the time limit ends parallel too, and nothing is logged.
# Cause: A script that fails by itself goes on (guard/rehearsal/mod.rs, `judge`), and a write to an open file is no step. Without `set -e` it is ended in time. Read only.
# Fix: Give GNU parallel SIGTERM, as `make` gets it, unless it has `--retries`. Or have a later submission not end with 0 while a run of its directory lies stopped, as under `--binary`.
# Control: `--resume-failed`.
# Repeats: 6 of 6 runs; the control 0 of 2
. "$here/stopped.sh"
needs parallel; export PARALLEL_HOME=$dir/parallel; mkdir "$PARALLEL_HOME"
first "set -e\nparallel --joblog log --resume${CONTROL:+-failed} 'RUN >{}' ::: draft\ncp draft out"
again; ! is_half out || bug "status 0, with $(wc -l <out) of 60 lines"
holds "no half of an output"
