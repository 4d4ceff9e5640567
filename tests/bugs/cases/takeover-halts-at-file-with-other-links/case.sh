# Class: lost job
# Promise: docs/promises.md, `Finishes`.
# Shows: the job has written a file that has another hard link. A takeover from a paused launcher halts, until the user says that it has gone.
# Cause: the file needs a new inode, since the old launcher may wake inside a `write`, and the other link would go on leading to the old one.
#   It is the same for a file that cannot be replaced: another user's in a sticky directory, one that is mounted, or one with no room for a second copy.
# Limit: 90
. "$here/steps.sh"
echo old >file; ln file twin
begin 'say one' 'await ../go' 'append file new' 'say two' 'await ../end'
said two
kill -STOP $job
resume
[ "$status $(xargs <twin)" = "0 old new" ] || bug "status $status"
holds "it went on"
