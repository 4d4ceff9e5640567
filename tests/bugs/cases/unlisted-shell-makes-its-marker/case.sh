# Class: wrong-answer
# Needs: plain use
# Promise: docs/launching.md: a script is ended before it makes a file by which its text skips a run.
# Happens: A script is run by a `bash` that /etc/shells does not list, as conda's. It keeps its run's status, makes its marker and then fails.
#   The next submission skips the run, and gives 0 with 30 of 60 lines.
# Cause: `is_shell` in sys/src/process goes by /etc/shells, and only a shell's text is read.
# Control: The machine's own `bash`.
. "$here/stopped.sh"
mkdir "$dir/other"; cp "$(command -v bash)" "$dir/other/bash"
[ -n "${CONTROL:-}" ] || shell=$dir/other/bash
first 'if [ ! -e done ]; then RUN >draft; kept=$?; touch done; [ $kept = 0 ] || exit $kept; fi\ncp draft out'
again; ! is_half out || bug "status 0, with $(wc -l <out) of 60 lines"
holds "no half of an output"
