# Class: broken-promise
# Needs: plain use
# Promise: `halt`, `exit-status`: a halt or a refusal has status 125 and a line that says why.
# Happens: REGRESSION. A batch script has `set -eo pipefail; RUN 2>&1 | grep -v progress >log`. The run is refused, and the reason is nowhere: the log is empty.
#   So it is with sed, awk or gzip, and whatever else of the program's they had in their buffers. With 9886dfa4 the log had it.
# Cause: crates/hosts/src/guard/end.rs:56, `end_consumers`, now ends the readers after a halt too, by `exit_group`, with their buffers. Read, and the control fits.
# Fix: When `pipes_errors`, the guard says the reason on the script's own standard error. Or such readers, whose files count as logs, see the end after a halt.
# Control: The reader is `cat`.
# Repeats: 3 of 3 runs; the control holds in 3 of 3
. "$here/stopped.sh"
reader='grep -v progress'; [ -z "${CONTROL:-}" ] || reader='cat'
: >"$dir/job"; echo "set -eo pipefail; $run 2>&1 | $reader >log" >"$dir/script"
submit >said 2>&1; ends 60 $script && [ $status = 125 ] || unsure "the run was not refused"
cat log said
grep -q "$dir/job" log said || bug "status 125, and the reason is in no log"
holds "the reason is there"
