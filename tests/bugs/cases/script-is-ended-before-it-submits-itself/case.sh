# Class: lost-job
# Needs: plain use
# Promise: `script-ends`: with --script-checks-status nothing is ended, so a script may act on the status, try again or submit itself.
# Happens: REGRESSION. Each of these scripts submitted itself after a stop with 9886dfa4. Now it is ended first, so the chain of jobs breaks: one that
#   counts its tries with `$(cat tries)`, one that asks `$(tessellate status)`, one that submits through `ssh head "..."`, and one that calls a helper.
# Cause: crates/hosts/src/guard/rehearsal/calls.rs:123, `command`: a pretended command prints nothing, so the failed copy takes the branch of a success, and
#   the verdict is Passes. step.rs:44, `comes_back`, sees no `qsub` inside one word or a helper. Read, and the control fits.
# Fix: A copy that has read a pretended command's output is not to be believed when it Passes. A branch on a file that the run would have made needs
#   the same care, since the successful copy lacks that file too. `for i in $(seq 3); do RUN && break; done` after a first RUN is ended likewise.
# Control: The script is `RUN || qsub $0`.
# Repeats: 3 of 3 runs; the control holds in 3 of 3
export TESSELLATE_SCRIPT_CHECKS_STATUS=true
. "$here/stopped.sh"
printf '#!/bin/sh\ntouch submitted\n' >"$dir/bin/qsub"; printf '#!/bin/sh\nshift; sh -c "$*"\n' >"$dir/bin/ssh"
printf '#!/bin/sh\nqsub %s\n' "$dir/script" >"$dir/bin/submit-again"; chmod +x "$dir"/bin/{qsub,ssh,submit-again}
lost='' n=0
for text in 'echo 1 >tries\nRUN >draft; s=$?\nn=$(cat tries)\nif [ $s = 143 ] && [ "$n" -lt 5 ]; then qsub $0; fi' \
  'RUN >draft || true\ncase $(tessellate status ../job) in *[sS]topped*) qsub $0 ;; esac' \
  'RUN >draft\n[ -e result ] || ssh head "cd $PWD; qsub $0"' \
  'RUN >draft || echo unfinished\n[ -e result ] || submit-again'; do
  [ -z "${CONTROL:-}" ] || text='RUN >draft || qsub $0'
  first "$text"; n=$((n + 1)); [ -e submitted ] || lost+=" $n"
done
[ -z "$lost" ] || bug "ended before they submitted themselves: scripts$lost"
holds "each submitted itself"
