# Class: lost job
# Promise: docs/promises.md, `Finishes`.
# Shows: the job has written a file that has another hard link. A takeover from a launcher on another machine halts, until the user says that it has gone.
# Cause: the file needs a new inode, since the old launcher may wake inside a `write`, and the other link would go on leading to the old one.
# Tried: ending that launcher, which works only on its own machine. Nothing takes a descriptor from a process elsewhere, so going on could give a wrong answer.
#   A look at the fence before each write would not do: the launcher may stand still between the two. Nor would a file mode, which binds no open descriptor.
# Limit: 90
. "$here/steps.sh"
echo old >file; ln file twin
begin 'say one' 'await ../go' 'append file new' 'say two' 'await ../end'
said two
kill_launcher
# So it looks to a successor on another machine.
for sign in "$dir"/job/undo-*/launcher-*; do mv "$sign" "${sign%/*}/launcher-elsewhere" || unsure "the launcher left no sign"; done
resume
[ "$status $(xargs <twin)" = "0 old new" ] || bug "status $status"
holds "it went on"
