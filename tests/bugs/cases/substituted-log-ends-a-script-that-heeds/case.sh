# Class: lost-job
# Needs: plain use
# Promise: `script-ends`: with --script-checks-status nothing is ended, so a script may act on the status, try again or submit itself.
# Happens: The run's standard error goes to `2> >(tee log >&2)`, which hides no status. The script would submit itself and `exit $s`, or try again in
#   `until`. It is ended at once, unless the word `pipefail` is somewhere in it. The build before these fixes does the same.
# Cause: guard/family.rs, `hides_status`, counts the substitution's pipe as a pipeline's, and guard/heed.rs, `may_be_heeded`, then wants that word. Only read.
# Fix: A reader that is the launcher's own child (`kin`) hides nothing.
# Control: The script has `set -o pipefail`.
# Repeats: 3 of 3 runs; the control 0 of 3
export TESSELLATE_SCRIPT_CHECKS_STATUS=true
. "$here/stopped.sh"
printf '#!/bin/sh\necho x >>%s/cwd/submitted\n' "$dir" >"$dir/bin/qsub"; chmod +x "$dir/bin/qsub"
wrong='' option=${CONTROL:+set -o pipefail; }
first "$option"'RUN >out 2> >(tee log >&2); s=$?; [ $s = 143 ] && qsub "$0"; exit $s'
[ -e submitted ] || wrong+=" [qsub]"
first "$option"'until RUN >out 2> >(tee -a log >&2); do touch ../go; done'
seq 60 | cmp -s - out || wrong+=" [until]"
[ -z "$wrong" ] || bug "ended before it could go on:$wrong"
holds "each went on"
