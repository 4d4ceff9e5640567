# Class: wrong-answer
# Needs: plain use
# Promise: docs/launching.md: a batch script does not succeed past a run that has not finished.
# Happens: A script begins with `cd . || exit`, ignores its run's status, and makes a marker. It traps no signal and tests no file after the run. But it has an EXIT trap and
#   the word "determine", or ends with `echo $(date)`, `cd ..` or `a && b`. The run stops. The next submission publishes 30 of 60 lines with 0. All four held at 761494e3.
#   The last three widen script-that-asks-a-question-makes-its-marker.
# Cause: crates/hosts/src/guard/heed.rs, `may_trap_a_warning`, finds "term" anywhere. rehearsal/mod.rs, `is_certain`, also counts questions that come after the marker. Read, and the control fits.
# Fix: Use only the traps' own signals. Hold back the steps that both copies take before their first question.
# Control: The script has none of them.
# Repeats: 3 of 3 runs; the control holds in 3 of 3
. "$here/stopped.sh"
wrong=
for pair in 'trap "rm -f scratch" EXIT\necho determine|:' ':|echo $(date)' ':|cd ..' ':|sync out && date'; do
  [ -z "${CONTROL:-}" ] || pair='trap "rm -f scratch" EXIT|:'
  first "cd . || exit\n${pair%|*}\nif [ ! -e done ]; then RUN >draft; touch done; fi\ncp draft out\n${pair#*|}"
  again; ! is_half out || wrong+=" [$pair]: $(wc -l <out)"
done
[ -z "$wrong" ] || bug "status 0, and of 60 lines:$wrong"
holds "no half of an output"
