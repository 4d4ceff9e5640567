# Class: lost-data
# Needs: an ordinary fault
# Promise: `no-data-loss`, `beside-others`: what others write survives a rollback, or is set aside with a warning.
# Happens: A job with `2>err` loses its launcher. Another run of the program, here a native one, is given `2>err` too, and finishes. Then the first job is
#   resumed, with another standard error. Lines of the finished run are overwritten with spaces, with no warning and no copy. Before 0af4f7d7 they stayed.
#   It needs the same bytes at the same place, as a banner or a stage's name has.
# Cause: crates/streams/src/errors.rs:166 (`find_file`) opens the old name, and `blank` trusts the hash of that stretch alone. The file here is even a new
#   inode. Read; the outcome fits it.
# Fix: Note the file's identity, and for a new launcher its time after the job's last write. If it has been written anew, leave it, or set a copy aside.
# Control: The other run has a file of its own.
# Found by: a model that tried to break these fixes, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 2 of 2
. "$here/turns.sh"
begin 'meet sample-1' 'meet aligned'
save_at sample-1; pass sample-1; at aligned
kill_launcher; pass aligned sample-2
log=$dir/err${CONTROL:+-other}
rm -f "$log"; "$dir/turns" 'meet sample-2' 'meet aligned' 2>"$log" || unsure "the other run failed"
timeout 40 "$ts" resume "$dir/job" >>"$dir/out" 2>"$dir/resume.err" || unsure "resume failed: $(cat "$dir/resume.err")"
[ "$(xargs <"$log")" = "sample-2 aligned" ] && holds "the other run's log is whole"
bug "the other run's log now has only: $(xargs <"$log")"
