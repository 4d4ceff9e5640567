# Class: lost-data
# Needs: an ordinary fault
# Promise: `no-data-loss`, `beside-others`: what others write survives a rollback.
# Happens: As resume-blanks-another-runs-standard-error, but the other run empties the very same file.
# Cause: crates/streams/src/errors.rs trusted the file's birth, and the hash of one stretch.
# Control: The other run has a file of its own.
. "$here/turns.sh"
begin 'meet sample-1' 'meet aligned'
save_at sample-1; pass sample-1; at aligned
kill_launcher; pass aligned sample-2
log=$dir/err${CONTROL:+-other}
"$dir/turns" 'meet sample-2' 'meet aligned' 2>"$log" || unsure "the other run failed"
timeout 40 "$ts" resume "$dir/job" >>"$dir/out" 2>"$dir/resume.err" || unsure "resume failed: $(cat "$dir/resume.err")"
[ "$(xargs <"$log")" = "sample-2 aligned" ] && holds "the other run's log is whole"
bug "the other run's log now has only: $(xargs <"$log")"
