# Class: lost-data
# Needs: an ordinary fault
# Promise: `no-data-loss`, `beside-others`: what others write survives a rollback.
# Happens: A job's launcher is killed. Another run empties the file on its standard error, and writes the very same lines there. `resume`, with another
#   file, blanks the last of them.
# Cause: crates/streams/src/errors.rs knows the job's writes by their place and bytes.
# Control: The other run's first line differs.
. "$here/turns.sh"
begin 'meet sample-1' 'meet aligned'
save_at sample-1; pass sample-1; at aligned
kill_launcher; pass aligned sample-2
sample='sample-1'; [ -z "${CONTROL:-}" ] || sample='sample-2'
"$dir/turns" "meet $sample" 'meet aligned' 2>"$dir/err" || unsure "the other run failed"
timeout 40 "$ts" resume "$dir/job" >>"$dir/out" 2>"$dir/resume.err" || unsure "resume failed: $(cat "$dir/resume.err")"
[ "$(xargs <"$dir/err")" = "$sample aligned" ] || bug "the other run's log now has only: $(xargs <"$dir/err")"
holds "the other run's log is whole"
