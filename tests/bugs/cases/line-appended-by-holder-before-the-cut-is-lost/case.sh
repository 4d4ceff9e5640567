# Class: lost data
# Promise: docs/files-and-failures.md: what a file that the job only appends to loses "is kept as `tessellate-set-aside-*`".
# Shows: line-appended-just-before-the-cut-is-lost, for a process that has had the file open all along.
# Cause: Linux has no call that cuts a file only if its length is unchanged, and appenders take no lock.
# Tried: a lease, which is refused while another has the file open. `FALLOC_FL_COLLAPSE_RANGE` takes only whole blocks. A new inode would send all of that process's
#   later lines to a file that nobody reads, in every rollback.
# Limit: 90
needs strace
. "$here/steps.sh"
begin 'append results a' 'say one' 'await ../go' 'append results b' 'say two' 'await ../end'
said two
kill_launcher
touch ../end
exec 5>>results
strace -f -o "$dir/trace" -P "$PWD/results" -e trace=ftruncate -e inject=ftruncate:delay_enter=3s:when=1 "$ts" resume "$dir/job" >/dev/null 5>&- & job=$!
within 30 grep ftruncate "$dir/trace" || unsure "the file was not cut"
echo late >&5
ends 60 $job && [ $status = 0 ] || unsure "it did not end"
grep -rqx late . || bug "another's line is lost"
holds "nobody's lines were lost"
