# Class: lost data
# Promise: docs/files-and-failures.md: what a file that the job only appends to loses "is kept as `tessellate-set-aside-*`".
# Shows: a rollback copies the file's end, syncs the copy, and cuts the file. What others append during the sync is in neither.
# Limit: 90
needs strace
. "$here/steps.sh"
begin 'append results a' 'say one' 'await ../go' 'append results b' 'say two' 'await ../end'
said two
kill_launcher
echo early >>results
touch ../end
# Only the sync of the working directory is slow. It follows that of the copy.
strace -f -o "$dir/trace" -P "$PWD" -e trace=fsync -e inject=fsync:delay_enter=3s:when=1 "$ts" resume "$dir/job" >/dev/null & job=$!
within 30 sh -c 'grep early tessellate-set-aside-*' || unsure "nothing was set aside"
echo late >>results
ends 60 $job && [ $status = 0 ] || unsure "it did not end"
grep -rqx late . || bug "another's line is lost"
holds "nobody's lines were lost"
