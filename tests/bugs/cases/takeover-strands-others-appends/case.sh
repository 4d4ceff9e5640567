# Class: lost data
# Promise: docs/files-and-failures.md: "What others have appended since stays."
# Shows: another process has open a file that the job appends to. After a takeover from a paused launcher, all that it appends is lost.
# Cause: the file gets a new inode, since the old launcher may wake inside a `write`. Its descriptor cannot be told from the other's.
# Limit: 90
. "$here/steps.sh"
begin 'append results a' 'say one' 'await ../go' 'append results b' 'say two' 'await ../end'
said two
exec 5>>results
kill -STOP $job
resume 5>&-
[ $status = 0 ] || unsure "there was no takeover"
echo late >&5
grep -rqx late . "$dir/job" || bug "another's line is lost"
holds "nobody's lines were lost"
