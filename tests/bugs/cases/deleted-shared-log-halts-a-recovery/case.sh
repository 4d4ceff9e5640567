# Class: lost-job
# Needs: an ordinary fault
# Promise: `finishes`: a job survives any one failure.
# Happens: REGRESSION. The job and another process both append to a log, which somebody has deleted. Both have added a line since the checkpoint. A node is lost.
#   The job halts: "log (deleted): another process has written to it since the checkpoint". cf150497 went on, and so does this release if the log has its name.
#   The journal names this halt as the fix's cost, but here the job only appends, and cannot read the file.
# Cause: rollback/src/restore/nameless.rs `keep_deleted_files`: the `bail!` does not excuse `is_appended`. Only read.
# Fix: For a file that the job only appends to, set the end aside in the job's directory, as for one with a name.
# Control: The log is not deleted.
# Repeats: 3 of 3 runs; the control 0 of 3.
. "$here/turns.sh"
exec 8>>log
begin "open log a" "put one" "meet a" "put two" "meet b" print 8>&-
at a; [ -n "${CONTROL:-}" ] || rm log
save_at a; pass a; at b
echo other >&8
kill_worker; pass b; ends 40 $job || unsure "it did not end"
# A copy would part the file from its readers, so it takes the user's word.
if [ $status = 125 ] && grep -q 'log (deleted): another process has written.*add --keep-new-files' "$dir/err"; then
  [ "$(xargs </proc/$$/fd/8)" = 'one two other' ] || bug "the halt changed the file"
  resume --keep-new-files 8>&-; ends 40 $job || unsure "it did not end"
fi
[ $status = 0 ] || bug "status $status: $(tail -n 1 "$dir/err" | sed 's/.*cannot recover: //')"
holds "it went on"
