# Class: lost job
# Promise: docs/promises.md, `Finishes`.
# Shows: the job has written a file that has another hard link. A takeover from a paused launcher halts, until the user says that it has gone.
# Limit: 90
. "$here/steps.sh"
echo old >file; ln file twin
begin 'say one' 'await ../go' 'append file new' 'say two' 'await ../end'
said two
kill -STOP $job
resume
[ "$status $(xargs <twin)" = "0 old new" ] || bug "status $status"
holds "it went on"
