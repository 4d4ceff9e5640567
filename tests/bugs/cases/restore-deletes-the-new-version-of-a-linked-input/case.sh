# Class: lost data
# Promise: docs/promises.md: "it does not go on with another program or other input"
# Shows: The program stages its input by a hard link. While the job is stopped, the user puts a corrected file at the input's name. The same command
#   deletes that, links the old one there again, and gives the old answer with status 0.
# Control: it goes on once a copy of the old file is back (part of this case).
. "$lib/twice/lib.sh"
echo old >in
begin 'link in' 'read work'; stop
echo new >fixed; mv fixed in; again
[ "$(cat in)" = new ] || bug "the corrected input is gone, and it gave $outcome"
[ "${outcome%%:*}" = 125 ] || bug "it gave $outcome"
cp work in; again
[ "$outcome" = 0:old ] || bug "with the old file back, it gave $outcome"
holds "it was refused, and the new file stayed"
