# Class: lost job
# Promise: docs/promises.md, `Finishes`.
# Shows: the job writes a file that has another hard link, and the undo log is lost. `resume` says to remove `launcher-*` once the old launcher has gone, and halts all the same.
# Limit: 90
. "$here/steps.sh"
echo old >file; ln file twin
begin 'append file early' 'say one' 'await ../go' 'append file new' 'say two' 'await ../end'
said two
kill_launcher
rm -r "$dir"/job/undo-*
resume --keep-new-files
if grep -q 'remove launcher-' "$dir/resumed"; then
  rm "$dir"/job/undo-*/launcher-*
  resume --keep-new-files
fi
[ "$status $(xargs <twin)" = "0 old early new" ] || bug "status $status"
holds "it went on"
