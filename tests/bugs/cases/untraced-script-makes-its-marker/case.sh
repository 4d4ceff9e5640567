# Class: wrong-answer
# Needs: a site that forbids ptrace
# Promise: docs/launching.md: a batch script does not succeed past a run that has not finished.
# Happens: A script that cannot be traced looks at some status, but not at its run's. The run stops, and the script makes its marker.
#   The next submission skips the run, and gives 0 with 30 of 60 lines.
# Cause: Without a rehearsal, only the text is judged, and that may heed the run.
# Control: The script can be traced.
. "$here/stopped.sh"
build no-ptrace
printf '#!/bin/sh\nexec %s bash "$@"\n' "$dir/no-ptrace" >"$dir/shell"; chmod +x "$dir/shell"
[ -n "${CONTROL:-}" ] || shell=$dir/shell
first 'cd . || exit\nif [ ! -e done ]; then RUN >draft; touch done; fi\ncp draft out'
again; ! is_half out || bug "status 0, with $(wc -l <out) of 60 lines"
holds "no half of an output"
