# Class: wrong-answer
# Promise: `beside-others`: a rollback undoes only what the job did.
# Happens: After its checkpoint the job takes and releases a `mkdir` lock, and its launcher is killed. Another process takes the lock. The same command removes it, and takes its turn beside the holder.
# Cause: Any directory at a released name was taken for one that the command's script had made again.
. "$here/turns.sh"
begin 'meet zero' 'meet one' 'mkdir-wait lock' 'write turn job' 'rmdir lock' 'meet two'
save_at zero; pass zero one; at two; kill_launcher
mkdir lock; rm ../signs/one "$dir/err"
run; at one
[ -d lock ] || bug "the other's lock has gone"
rmdir lock; pass one two
ends 40 $job || unsure "the job did not end"
[ "$status $(cat turn)" = "0 job" ] || bug "status $status: $(tail -n 1 "$dir/err")"
holds "the lock stayed, and the job took its turn afterwards"
