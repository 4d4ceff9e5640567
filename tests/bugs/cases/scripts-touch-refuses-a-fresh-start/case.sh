# Class: lost-job
# Needs: an ordinary fault
# Promise: `same-command`: a job with no checkpoint starts afresh.
# Happens: REGRESSION of a5fbbc9a. The script is `touch result; tessellate run -- tool`. The tool moves the last result to a backup, and never reads it.
#   The launcher is killed before any checkpoint. The same script is refused for good: "seems to have been staged empty". The build before gave the native files.
#   So it is if the tool removes or replaces a stale file that the script touches or empties.
# Cause: restore/restaged.rs:94-102 `refuse_dropped_inputs` takes any moved or removed file for an input, read or not. Only read.
# Fix: Refuse only if the job has read that file, or its command names it.
# Control: The second submission has no `touch`.
# Repeats: 6 of 6 runs; the control 0 of 2
. "$here/turns.sh"
echo old >result
begin "mv result result.1" "meet a" "write result new"
at a; kill_launcher
[ -n "${CONTROL:-}" ] || touch result
pass a; run; ends 40 $job || unsure "it did not end"
[ $status != 125 ] || bug "refused: $(tail -n 1 "$dir/err")"
[ "$status $(cat result result.1 | xargs)" = "0 new old" ] || bug "status $status, $(grep -r . . | xargs)"
holds "it began afresh"
