# Class: lost data
# Promise: docs/files-and-failures.md: what a file that the job only appends to loses "is kept as `tessellate-set-aside-*`".
# Shows: what another process appends between a rollback's last look at the file and its `ftruncate` is lost. Here that call is delayed.
# Limit: 90
needs strace
. "$here/steps.sh"
begin 'append results a' 'say one' 'await ../go' 'append results b' 'say two' 'await ../end'
said two
kill_launcher
touch ../end
strace -f -o "$dir/trace" -P "$PWD/results" -e trace=ftruncate -e inject=ftruncate:delay_enter=3s:when=1 "$ts" resume "$dir/job" >/dev/null & job=$!
within 30 grep ftruncate "$dir/trace" || unsure "the file was not cut"
echo late >>results
ends 60 $job && [ $status = 0 ] || unsure "it did not end"
grep -rqx late . || bug "another's line is lost"
holds "nobody's lines were lost"
