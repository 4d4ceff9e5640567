# Class: lost data
# Promise: docs/files-and-failures.md: "What others have appended since stays."
# Shows: another process has open a file that the job appends to. After a takeover from a paused launcher, all that it appends is lost.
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
[ "$(xargs <results)" = "a b late" ] || bug "the file has" $(cat results)

# A launcher on another machine cannot be ended.
exec 5>&-; rm results
begin 'append results a' 'say one' 'await ../go' 'append results b' 'say two' 'await ../end'
said two
exec 5>>results
kill_launcher
for sign in "$dir"/job/undo-*/launcher-*; do mv "$sign" "${sign%/*}/launcher-elsewhere" || unsure "the launcher left no sign"; done
resume 5>&-
echo later >&5
grep -rqx later . || bug "another's line is lost after a takeover from afar"
holds "nobody's lines were lost"
