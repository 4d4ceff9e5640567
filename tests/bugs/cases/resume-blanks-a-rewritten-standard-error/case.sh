# Class: lost-data
# Needs: an ordinary fault
# Promise: docs/files-and-failures.md: a restore destroys only what this job wrote.
# Happens: A job with `2>err` loses its launcher. Another run empties that file by `2>err`, and begins with the same lines. The first job is
#   resumed with another standard error, and overwrites a line of the other run's with spaces.
# Control: The other run has a file of its own.
. "$here/turns.sh"
begin 'meet banner' 'meet aligned'
save_at banner; pass banner; at aligned
kill_launcher; pass aligned sample-2
log=$dir/err${CONTROL:+-other}
"$dir/turns" 'meet banner' 'meet aligned' 'meet sample-2' 2>"$log" || unsure "the other run failed"
timeout 40 "$ts" resume "$dir/job" >>"$dir/out" 2>"$dir/resume.err" || unsure "resume failed: $(cat "$dir/resume.err")"
[ "$(xargs <"$log")" = "banner aligned sample-2" ] || bug "the other run's log now has only: $(xargs <"$log")"
holds "the other run's log is whole"
