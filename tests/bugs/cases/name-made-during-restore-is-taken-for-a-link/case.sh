# Class: lost job
# Promise: docs/promises.md, `Finishes`.
# Shows: Several jobs take turns to make and remove one name. Another makes it between two looks of a restore, which halts for a symbolic link that is not there.
# Limit: 90
needs strace
here=$here/../rollback-deletes-others-file-from-new-directory
. "$here/steps.sh"
begin 'say one' 'await ../go' 'append lock a' 'rm lock' 'say two' 'await ../end'
said two
kill_launcher
touch ../end
strace -f -b execve -o "$dir/trace" -P "$PWD/lock" -e trace=openat2 -e inject=openat2:signal=STOP:when=1 "$ts" resume "$dir/job" >/dev/null & job=$!
within 30 grep 'stopped by SIGSTOP' "$dir/trace" || unsure "it did not look"
touch lock
go_on() { kill -CONT "$(awk '/openat2/ { print $1; exit }' "$dir/trace")"; gone $job; }
within 40 go_on || unsure "it did not end"
wait $job || bug "status $?"
holds "it went on"
