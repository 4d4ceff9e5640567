# Class: lost job
# Promise: docs/promises.md, `Finishes`.
# Shows: the job renames an input of over 256 MiB, and a child deletes it. Then the launcher is lost, and `resume --rerun-children` halts: the input is missing.
# Limit: 90
. "$here/steps.sh"
echo old >file; truncate -s 300M file; mkdir in; echo too >in/b
begin 'say one' 'await ../go' 'mv file taken' 'mv in work' 'sh head -qn 1 taken work/b >copy; rm taken work/b' 'say two' 'await ../end'
said two
kill_launcher
resume --rerun-children
[ "$status $(xargs <copy)" = "0 old too" ] || bug "status $status"
holds "it went on"
